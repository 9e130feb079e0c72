//go:build realtime

package deploy

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/lab/knownbug"
)

// connections stands in for the file's 4,096, so that a test can soon take them all.
const connections = 64

// startNginx runs the shipped file in front of eight nodes with one handler, and returns the relays' address.
func startNginx(t *testing.T, node http.HandlerFunc) string {
	if _, err := exec.LookPath("nginx"); err != nil {
		t.Skip("nginx is not installed")
	}
	places := map[string]string{}
	config := regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllStringFunc(string(fixture.Must(os.ReadFile("nginx.conf"))), func(place string) string {
		if places[place] == "" {
			server := httptest.NewServer(node)
			t.Cleanup(server.Close)
			places[place] = server.Listener.Addr().String()
			if strings.Contains(place, ":73") { // the port is nginx's own
				defer server.Close()
			}
		}
		return places[place]
	})
	file := filepath.Join(t.TempDir(), "nginx.conf")
	scaled := strings.NewReplacer("worker_connections 4096", fmt.Sprint("worker_connections ", connections), "requests 512", fmt.Sprint("requests ", 512*connections/4096))
	if err := os.WriteFile(file, []byte(scaled.Replace(config)), 0o644); err != nil {
		t.Fatal(err)
	}
	nginx := exec.Command("nginx", "-p", filepath.Dir(file), "-g", "daemon off; master_process off;", "-c", file)
	if err := nginx.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = nginx.Process.Kill(), nginx.Wait() })
	front := places["127.0.0.1:7300"]
	for end := time.Now().Add(time.Minute); status(http.MethodGet, front, "/") != http.StatusNotFound; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("nginx does not answer")
		}
	}
	return front
}

// status asks from 127.0.0.2, on a new connection. It is 0 if no answer comes.
func status(method, front, path string) int {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	client := http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}}
	response, err := client.Do(fixture.Must(http.NewRequest(method, "http://"+front+path, nil)))
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestNginxTakesAClientAwayFromARelayThatIsNotReady(t *testing.T) {
	var first sync.Once
	var cutOff any
	front := startNginx(t, func(w http.ResponseWriter, r *http.Request) {
		relay := r.Context().Value(http.ServerContextKey)
		if first.Do(func() { cutOff = relay }); relay == cutOff {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	refused := 0
	for refused < 10 && status(http.MethodPost, front, "/v1/items") == http.StatusServiceUnavailable {
		refused++
	}
	if refused > 0 {
		t.Errorf("%d tries went to the one relay of four that is not ready", refused)
	}
}

func TestNginxGoesPastAPausedRelayAndSendsASubmissionOnce(t *testing.T) {
	var first sync.Once
	var paused any
	var submissions atomic.Int32
	front := startNginx(t, func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			submissions.Add(1)
		}
		relay := r.Context().Value(http.ServerContextKey)
		if first.Do(func() { paused = relay }); relay == paused {
			<-r.Context().Done()
		}
	})
	if got := status(http.MethodPost, front, "/v1/items"); got != http.StatusOK || submissions.Load() != 1 {
		t.Errorf("the status is %d, and relays got the submission %d times", got, submissions.Load())
	}
}

func TestNginxPassesOnANodesRefusalWhenNoneIsReady(t *testing.T) {
	front := startNginx(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/readyz" {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			w.WriteHeader(http.StatusTooManyRequests)
		}
	})
	for range 3 {
		if got := status(http.MethodPost, front, "/v1/items"); got != http.StatusTooManyRequests {
			t.Errorf("the status is %d", got)
		}
	}
}

func TestOneClientsUnfinishedUploadsLeaveRoomAtNginx(t *testing.T) {
	front := startNginx(t, func(http.ResponseWriter, *http.Request) {})
	if got := status(http.MethodPost, front, "/v1/items"); got != http.StatusOK {
		t.Fatalf("an idle nginx answers %d", got)
	}
	for range connections {
		upload := fixture.Must(net.Dial("tcp", front))
		defer upload.Close()
		fmt.Fprint(upload, "POST /v1/items HTTP/1.1\r\nHost: relay\r\nContent-Length: 1000\r\nExpect: 100-continue\r\n\r\n")
		_, _ = bufio.NewReader(upload).ReadString('\n') // nginx waits for the body now, or has hung up
	}
	if got := status(http.MethodPost, front, "/v1/items"); got != http.StatusOK {
		t.Errorf("another client gets the status %d", got)
	}
}

func TestOneClientsUnfinishedHeadersLeaveRoomAtNginx(t *testing.T) {
	front := startNginx(t, func(http.ResponseWriter, *http.Request) {})
	for range connections {
		request := fixture.Must(net.Dial("tcp", front))
		defer request.Close()
		fmt.Fprint(request, "POST /v1/items HTTP/1.1\r\nHost: rel")
		time.Sleep(10 * time.Millisecond) // nginx gives up a connection from which it has read nothing
	}
	got := status(http.MethodPost, front, "/v1/items")
	knownbug.Expect(t, 1860, got != http.StatusOK, "another client gets the status %d", got)
}
