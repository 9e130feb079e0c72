package bequest_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/internal/core"
	"github.com/tidewater-chain/tidewater/internal/format/roster"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/mempool/bequest"
)

func TestNoDebtIsBelievedBeyondAnHonestBuildersWord(t *testing.T) {
	g := fixture.NewChain(2, 4, time.Second).Genesis
	survey := bequest.NewSurvey(core.Config{Genesis: g, Self: 2}, func(core.Effect) {})
	hear := func(builder int, debts ...bequest.Debt) []bequest.Debt {
		return survey.Offered(bequest.Offered{Offer: bequest.Offer{Heir: builder}, Answer: bequest.Answer{Debts: debts}}, roster.New(g))
	}
	lie, truth := bequest.Debt{Weight: 1 << 30}, bequest.Debt{Weight: 100_000}
	if believed := hear(3, lie, lie, bequest.Debt{Relay: 99, Weight: 1}); believed != nil {
		t.Errorf("on one builder's word it believes %v", believed)
	}
	if believed := hear(4, truth); !slices.Equal(believed, []bequest.Debt{truth}) {
		t.Errorf("it believes %v, want %v", believed, truth)
	}
}
