package main

import (
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/genesis"
)

func TestShardsAreRecommendedOnlyWhereTheyPay(t *testing.T) {
	for _, c := range []struct {
		relays, rating, shards, fanIn int
		cost, advice                  string
	}{
		{4000, 20_000, 1, 8, "about 8.1 MB/s", "--shards 16 --fan-in 4 it is 1.4 MB/s"},
		{4000, 20_000, 16, 4, "about 1.4 MB/s", ""},
		{4000, 1000, 1, 8, "about 2.4 MB/s", ""},
		{300, 20_000, 1, 8, "about 8.1 MB/s", "--shards 4 "},
		{40, 20_000, 1, 8, "about 8.1 MB/s", ""},
		{2, 1000, 2, 8, "0.0 of proofs", ""},
	} {
		var out strings.Builder
		describeShape(&out, &genesis.Genesis{Prover: "rated", Relays: make([]genesis.Member, c.relays), RatedItemsPerS: c.rating, Shards: c.shards, FanIn: c.fanIn})
		cost, advice, _ := strings.Cut(out.String(), "\n")
		if !strings.Contains(cost, c.cost) || !strings.Contains(advice, c.advice) || (advice == "") != (c.advice == "") {
			t.Errorf("%+v: %s", c, &out)
		}
	}
}
