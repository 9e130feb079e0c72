package api

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"

	"github.com/rs/cors"
)

// crossOrigin lets the pages of the allowed origins call h. Authorization is
// not among their headers, so no page can be the owner.
func crossOrigin(origins []string, h http.Handler) http.Handler {
	if len(origins) == 0 {
		return h // the library would take that for all
	}
	return cors.New(cors.Options{
		AllowedOrigins: origins,
		AllowedHeaders: []string{"Content-Type", "Last-Event-ID"},
		ExposedHeaders: []string{"Retry-After"},
		MaxAge:         7200, // the most that Chromium honours
	}).Handler(h)
}

// secure adds TLS if there is a certificate. It offers no HTTP/2, since the
// bounds on a client are by connection, and take it to make one request at a time.
func (s *Server) secure(listener net.Listener) net.Listener {
	if s.Certificate == nil {
		return listener
	}
	return tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{*s.Certificate}, NextProtos: []string{"http/1.1"}})
}

// socketOf returns the connection under TLS, which unlike TLS's own closes without waiting to write.
func socketOf(conn net.Conn) net.Conn {
	if secured, ok := conn.(*tls.Conn); ok {
		return secured.NetConn()
	}
	return conn
}

// withoutHandshakes is a log without failed handshakes, of which anybody can cause any number.
type withoutHandshakes struct{ io.Writer }

func (w withoutHandshakes) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("TLS handshake error")) {
		return len(line), nil
	}
	return w.Writer.Write(line)
}
