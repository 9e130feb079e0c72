package client

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestStreamSkipsWhatItDoesNotKnowAndWhatIsCutShort(t *testing.T) {
	const text = "id: r-0\n\n: alive\n\n" +
		"id: r-1\nevent: novelty\ndata: {}\n\n" +
		"id: r-2\nevent: batch\ndata: {\"height\":5}\n\n" +
		"id: r-3\nevent: batch\ndata: {\"heig"
	s := newStream(&http.Response{Body: io.NopCloser(strings.NewReader(text))})
	if event, err := s.Next(); err != nil || event.Cursor != "r-2" || event.Batch.Height != 5 {
		t.Errorf("got %+v and %v, want batch 5 at r-2", event, err)
	}
	if event, err := s.Next(); err != io.EOF {
		t.Errorf("got %+v and %v, want EOF", event, err)
	}
}

func TestFollowResumesFromTheLastWholeFrameThoughItHasHadNoEvent(t *testing.T) {
	for _, c := range []struct{ from, sent, want string }{
		{FromOldest, "id: r-12\n\n", "r-12"}, // "oldest" again would hide a restart, or events that have aged out
		{FromNow, "id: r-12\n\n", "r-12"},
		{FromNow, "id: r", FromNow},
		{"q-3", "id: r-12\nevent: gap\n", "q-3"},
		{"r-3", "id: r-3\n\nid: r-4\nevent: batch\ndata: {]\n\n", "r-3"},
	} {
		ctx, stop := context.WithCancel(t.Context())
		asked := make(chan string, 2)
		builder := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if asked <- r.URL.Query().Get("cursor"); len(asked) == cap(asked) {
				stop()
			}
			io.WriteString(w, c.sent)
		}))
		for range NewNode(builder.URL, nil).Follow(ctx, c.from) {
		}
		builder.Close()
		stop()
		if _, again := <-asked, <-asked; again != c.want {
			t.Errorf("from %q, after %q, it resumed from %q, want %q", c.from, c.sent, again, c.want)
		}
	}
}
