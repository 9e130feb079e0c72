// Unwrap ends TLS for the tap, since Python's has neither X25519MLKEM768 nor an exporter.
// It follows docs/protocol/links.md, and imports nothing of the implementation.
//
// Its arguments are the nodes' key files. Its standard input is a Unix socket, on which each
// packet has four descriptors: the connection from the dialler,
// one to the target, and for each a socket to the tap. What the tap writes on that goes to the
// node. It reads records of u32 bytes at the node's socket, u32 n, and n bytes of
// plaintext, of which the first is the name of the service.
package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"log"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"
)

const (
	noteOffset    = 12 // in a hello, after the versions and the network
	answerContext = "tidewater/link/answer"
)

// keys has every node's member key, by its public half.
var keys = map[string]*mldsa44.PrivateKey{}

var errRefused = errors.New("the dialler was refused")

// isRefusal reports whether a hello has a note and ends there. It then has no signature.
func isRefusal(hello []byte) bool {
	return len(hello) > noteOffset+1 && len(hello) == noteOffset+1+int(hello[noteOffset])
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	for _, path := range os.Args[1:] {
		secret := must(hex.DecodeString(string(bytes.TrimSpace(must(os.ReadFile(path))))))
		seed := sha256.Sum256(append([]byte("tidewater/key/member"), secret...))
		public, key := mldsa44.NewKeyFromSeed(&seed)
		keys[string(public.Bytes())] = key
	}
	config, orders := tlsConfig(), must(net.FileConn(os.Stdin)).(*net.UnixConn)
	for {
		packet, rights := make([]byte, 4), make([]byte, syscall.CmsgSpace(4*4))
		if n, _, _, _, err := orders.ReadMsgUnix(packet, rights); n == 0 || err != nil {
			return
		}
		var conns []net.Conn
		for _, fd := range must(syscall.ParseUnixRights(&must(syscall.ParseSocketControlMessage(rights))[0])) {
			file := os.NewFile(uintptr(fd), "")
			conns = append(conns, must(net.FileConn(file)))
			file.Close()
		}
		dialler := newEnd(conns[0], conns[2], tls.Server, config)
		go func() {
			knocking := config.Clone()
			if dialler.Handshake() == nil { // an error comes again
				knocking.ServerName = dialler.ConnectionState().ServerName
			}
			join(dialler, newEnd(conns[1], conns[3], tls.Client, knocking))
		}()
	}
}

func tlsConfig() *tls.Config {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	certificate := must(x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), key.Public(), key))
	return &tls.Config{
		MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.X25519MLKEM768}, NextProtos: []string{"tidewater"},
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}, InsecureSkipVerify: true,
	}
}

// An end is a connection with one node.
type end struct {
	*tls.Conn
	socket *counted
	tap    *net.UnixConn
}

type counted struct {
	net.Conn
	read int
}

func (c *counted) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.read += n
	return n, err
}

func newEnd(raw, tap net.Conn, secure func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) *end {
	socket := &counted{Conn: raw}
	return &end{secure(socket, config), socket, tap.(*net.UnixConn)}
}

func join(dialler, target *end) {
	service, err := passHello(dialler, target, "tidewater/link/dial")
	if err == nil && string(service) != "introduction" { // which no hello answers
		_, err = passHello(target, dialler, answerContext)
	}
	for _, e := range []*end{dialler, target} {
		go func() {
			if err == nil {
				e.carry(service)
			}
			e.socket.Close()
			e.tap.Close()
		}()
	}
}

// passHello checks a node's hello, signs it again for the other session, and returns its note.
func passHello(from, to *end, context string) (note []byte, err error) {
	var size uint16
	if err := errors.Join(to.Handshake(), binary.Read(from, binary.BigEndian, &size)); err != nil {
		return nil, err
	}
	hello := make([]byte, size)
	if _, err := io.ReadFull(from, hello); err != nil {
		return nil, err
	}
	if context == answerContext && isRefusal(hello) {
		_, err = to.Write(append(binary.BigEndian.AppendUint16(nil, size), hello...))
		return nil, errors.Join(errRefused, err)
	}
	signed, signature := slices.Clip(hello[:max(0, len(hello)-mldsa44.SignatureSize)]), hello[max(0, len(hello)-mldsa44.SignatureSize):]
	key := keys[string(signed[max(0, len(signed)-mldsa44.PublicKeySize):])]
	if key == nil || !mldsa44.Verify(key.Public().(*mldsa44.PublicKey), append(from.exported(), signed...), []byte(context), signature) {
		log.Fatalf("a node's hello is not signed as the protocol says: %.300q", hello)
	}
	if err := mldsa44.SignTo(key, append(to.exported(), signed...), []byte(context), false, signature); err != nil {
		return nil, err
	}
	_, err = to.Write(append(binary.BigEndian.AppendUint16(nil, size), hello...))
	return hello[noteOffset+1:][:hello[noteOffset]], err
}

func (e *end) exported() []byte {
	state := e.ConnectionState()
	return must(state.ExportKeyingMaterial("EXPORTER-tidewater-link", nil, 32))
}

// carry passes plaintext both ways, until the tap closes its socket.
func (e *end) carry(service []byte) {
	var reading sync.WaitGroup
	reading.Go(func() {
		defer e.tap.CloseWrite()
		for data, buf := service, make([]byte, 1<<14); e.report(data) == nil; {
			n, _ := e.Read(buf) // an error comes again, with no bytes
			if data = buf[:n]; n == 0 {
				return
			}
		}
	})
	_, _ = io.Copy(e.Conn, e.tap)
	_, _ = io.Copy(io.Discard, e.tap) // what a dead node had sent must still reach the tap
	e.socket.Close()
	reading.Wait()
}

func (e *end) report(data []byte) error {
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(e.socket.read)), uint32(len(data)))
	e.socket.read = 0
	_, err := e.tap.Write(append(header, data...))
	return err
}
