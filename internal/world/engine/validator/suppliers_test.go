package validator

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain/chaintest"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/world/engine/backbone"
	"github.com/tidewater-chain/tidewater/internal/world/store"
)

// others are builders 1 to 3 of four, each of which has, lacks, lies about or hangs over whatever it is asked.
type others struct {
	first genesis.Node
	ways  [3]string
}

func (others) Handle(string, func(genesis.Node, net.Conn)) {}

func (o others) Open(_ context.Context, peer genesis.Node, _ string) (net.Conn, error) {
	near, far := net.Pipe()
	go func() {
		_, _ = far.Read(make([]byte, 5))
		_, _ = far.Write(map[string][]byte{"has": {0, 0, 0, 0, 1, 'y'}, "lies": {0, 0, 0, 0, 1, 'n'}, "lacks": {0, 0, 0, 0, 0}}[o.ways[peer-o.first-1]])
	}()
	return near, nil
}

// asker returns builder 0's way to fetch something.
func asker(t *testing.T, ways [3]string) func(turn uint64) error {
	g := fixture.NewChain(2, 4, time.Second).Genesis
	v := &Validator{Config: Config{
		Backbone: backbone.New(g, 2, others{2, ways}),
		Roster:   fixture.Must(store.OpenRoster(vfs.NewMem(), "/", roster.New(g), chaintest.Commits{Builders: 4}, nil)),
	}}
	return func(turn uint64) error {
		return v.askAround(t.Context(), v.suppliers.order(v.Backbone.Others(), turn), query{"", func() []byte { return nil }, 0, 1, func(reply []byte) error {
			if string(reply) != "y" {
				return errors.New("wrong")
			}
			return nil
		}})
	}
}

func TestOnlyWhatAQuorumLackAndNobodySuppliesIsLost(t *testing.T) {
	for ways, lost := range map[[3]string]bool{
		{"lacks", "lacks", "lacks"}: true, {"lacks", "hangs", "lacks"}: true, {"lies", "lacks", "lacks"}: true,
		{"lacks", "lacks", "has"}: false, {"lacks", "hangs", "hangs"}: false, {"lacks", "lies", "lies"}: false,
	} {
		synctest.Test(t, func(t *testing.T) {
			for ask, try := asker(t, ways), 0; try < 10; try++ { // and a builder that hangs gains nothing by doing it again
				began := time.Now()
				if err := ask(0); errors.Is(err, ErrLost) != lost || lost && time.Since(began) > 5*answerTime {
					t.Errorf("%v: after %v, %v", ways, time.Since(began), err)
				}
			}
		})
	}
}

func TestABuilderThatWithholdsIsWaitedForOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ask, began := asker(t, [3]string{"hangs", "lies", "has"}), time.Now()
		for turn := range uint64(100) {
			if err := ask(turn); err != nil {
				t.Fatal(err)
			}
		}
		if took := time.Since(began); took > answerTime {
			t.Errorf("a hundred batches took %v", took)
		}
	})
}
