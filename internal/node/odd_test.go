package node

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

// oddRequest draws a request to any endpoint, about an item that exists, and with extreme numbers.
func (w *network) oddRequest(rng *rand.Rand, id item.ID) (method, path, body string) {
	one := func(of ...string) string { return of[rng.IntN(len(of))] }
	number := func() string {
		return one("0", "1", fmt.Sprint(rng.IntN(20)), fmt.Sprint(rng.IntN(20)), "4294967295", "9223372036854775807", "18446744073709551615", "-1")
	}
	its, batch := "/v1/items/"+id.String(), "/v1/batches/"+one(number(), "latest")
	tick := fmt.Sprint(int64(w.Genesis.Tick().At(item.TimeOf(time.Now()))) - rng.Int64N(6))
	segment := one(number(), tick) + one("", ".1", ".127") + "/" + one("0", "1", "16383")
	who := one("sender="+w.Sender.Sender().String(), "recipient="+item.Hash{}.String())
	switch rng.IntN(10) {
	case 0:
		return http.MethodPost, "/v1/batches", one("{}", `{"max_items":1,"order":"fee"}`, fmt.Sprintf(`{"items":[%q]}`, id))
	case 1:
		const form = `{"network":%q,"changes":[{"node":%s,"member":{"address":"a:1","member_key":%[3]q,"dial_key":%[3]q}}],"signatures":[%s],"acceptances":[{}]}`
		return http.MethodPost, "/v1/roster", fmt.Sprintf(form, w.ID, number(), id, one("", "{}", "null"))
	}
	return one(http.MethodGet, http.MethodGet, http.MethodHead), one(
		its, its+"/proof", its+"/stream", its+"?wait=1s", "/v1/segments/"+segment,
		"/v1/items?"+who+"&limit="+number()+one("", "&cursor="+number()+"-"+number()),
		"/v1/pool?limit="+number()+one("", "&cursor="+segment, "&"+who),
		"/v1/stream?cursor="+one("oldest", "x-"+number(), ""),
		"/v1/batches?from="+number()+"&limit="+number(), batch, batch+"/items/"+id.String(), batch+"/items?from="+number()+"&limit="+number(),
		"/v1/roster?after="+number(), "/v1/genesis", "/v1/status", "/metrics", "/readyz",
	), ""
}

// Its point is the race detector, and the check for leaked goroutines. Clients give up at any moment.
func TestOddRequestsWhileNodesRestartGetNoInternalError(t *testing.T) {
	w := networkOf(t, fixture.NewChain(2, 2, 200*time.Millisecond))
	const nodes = 4
	var apis [nodes]atomic.Pointer[client.Node]
	var stops [nodes]func()
	var disks [nodes]vfs.FS
	start := func(n int) {
		var api *client.Node
		api, stops[n] = w.start(n, disks[n])
		apis[n].Store(api)
	}
	for n := range nodes {
		disks[n] = vfs.NewMem()
		start(n)
	}
	id := w.submit(apis[0].Load())
	w.awaitFinal(apis[theBuilder].Load(), id)

	ctx, cancel := context.WithCancel(t.Context())
	var asking sync.WaitGroup
	defer asking.Wait()
	defer cancel()
	web := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	for seed := range uint64(3) {
		asking.Go(func() {
			for rng := rand.New(rand.NewPCG(seed, 1)); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				method, path, body := w.oddRequest(rng, id)
				patience, done := context.WithTimeout(ctx, time.Duration(1+rng.IntN(100))*time.Millisecond)
				request := fixture.Must(http.NewRequestWithContext(patience, method, apis[rng.IntN(nodes)].Load().URL()+path, strings.NewReader(body)))
				if answer, err := web.Do(request); err == nil {
					text, _ := io.ReadAll(answer.Body)
					if _ = answer.Body.Close(); answer.StatusCode == http.StatusInternalServerError {
						t.Errorf("%s %s: %s", method, path, text)
					}
				}
				done()
			}
		})
	}
	for _, n := range []int{0, theBuilder, theBuilder + 1} {
		stops[n]()
		start(n)
		w.awaitHeight(apis[n].Load(), w.awaitHeight(apis[1].Load(), 1)+2)
	}
}
