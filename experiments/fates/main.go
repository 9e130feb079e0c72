// Command fates times POST /v1/fates. See journal/fates.md.
//
//	go run ./experiments/fates -builder URL -relay URL   # running nodes: each size of call, by bare HTTP and by the Go client
//	go run ./experiments/fates -simulate FILE -rate 1000 # a scenario, whose honest relays are each asked about one item at a time
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

func main() {
	builder, relay := flag.String("builder", "", "a builder's API"), flag.String("relay", "", "a relay's API")
	file, rate := flag.String("simulate", "", "a scenario"), flag.Float64("rate", 1000, "calls a second, over the simulated network")
	if flag.Parse(); *file != "" {
		simulate(*file, *rate)
		return
	}
	for _, url := range []string{*builder, *relay} {
		for _, size := range []int{1, 100, 1000} {
			bare := timeCalls(size, func(questions []client.Question) func() {
				body := fixture.Must(json.Marshal(map[string]any{"items": questions}))
				return func() {
					response := fixture.Must(http.Post(url+"/v1/fates", "application/json", bytes.NewReader(body)))
					defer response.Body.Close()
					if answer := fixture.Must(io.ReadAll(response.Body)); response.StatusCode != http.StatusOK {
						panic(string(answer))
					}
				}
			})
			typed := timeCalls(size, func(questions []client.Question) func() {
				return func() { fixture.Must(client.NewNode(url, nil).Fates(context.Background(), questions)) }
			})
			fmt.Printf("%s, %d items: HTTP %s; Go %s\n", url, size, bare, typed)
		}
	}
}

// timeCalls makes calls one after another for 3 s. They are about new IDs, so no relay has the answer already.
func timeCalls(size int, prepare func([]client.Question) (call func())) string {
	var took []time.Duration
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); {
		questions := make([]client.Question, size)
		for i := range questions {
			rand.Read(questions[i].ID[:])
			questions[i].Expiry = item.TimeOf(time.Now())
		}
		call := prepare(questions)
		began := time.Now()
		call()
		took = append(took, time.Since(began))
	}
	time.Sleep(2 * time.Second)
	return fmt.Sprintf("%d items/s, %s", size*len(took)/3, spread(took))
}

func spread(took []time.Duration) string {
	slices.Sort(took)
	at := func(percent int) time.Duration { return took[(len(took)-1)*percent/100].Round(10 * time.Microsecond) }
	return fmt.Sprintf("p50 %v, p99 %v, worst %v", at(50), at(99), at(100))
}
