package deposit

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/format/chain"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// Builder 0 of two has the even relays. With so many seats, no two groups overlap.
const relays, dealerNode = 14, 32

var network = fixture.NewChain(dealerNode, 2, time.Second)

var quiet = slog.New(slog.DiscardHandler)

func seated(r genesis.Node) bool { return r < relays }

type handler = func(genesis.Node, net.Conn)

// A bank is every relay's vault, on disks that outlive them.
type bank struct {
	t        *testing.T
	handlers [relays]handler
	disks    [relays]vfs.FS
	vaults   [relays]*Vault
}

type plug struct {
	*bank
	self genesis.Node
}

func (p plug) Handle(_ string, h handler) { p.handlers[p.self] = h }

func (p plug) Open(_ context.Context, peer genesis.Node, _ string) (net.Conn, error) {
	if p.handlers[peer] == nil {
		return nil, errors.New("it is down")
	}
	near, far := net.Pipe()
	go p.handlers[peer](p.self, far)
	return near, nil
}

func inBank(t *testing.T, test func(*bank)) {
	synctest.Test(t, func(t *testing.T) {
		b := &bank{t: t}
		for relay := range relays {
			b.start(relay, vfs.NewMem())
			t.Cleanup(func() { b.stop(relay) })
		}
		test(b)
	})
}

func (b *bank) start(relay genesis.Node, disk vfs.FS) {
	b.stop(relay)
	b.disks[relay], b.vaults[relay] = disk, fixture.Must(OpenVault(network.Genesis, relay, plug{b, relay}, seated, noHeads, disk, "/", quiet))
}

func (b *bank) stop(relay genesis.Node) {
	synctest.Wait()
	if b.vaults[relay] != nil {
		if err := b.vaults[relay].Close(); err != nil {
			b.t.Fatal(err)
		}
	}
	b.vaults[relay], b.handlers[relay] = nil, nil
}

func (b *bank) shelf(relay genesis.Node) *shelf { return b.vaults[relay].shelves[dealerNode] }

// dealer begins a life of a builder, with nothing but its key.
func (b *bank) dealer(self genesis.Node) *Dealer {
	d := NewDealer(network.Genesis, self, plug{b, self}, seated)
	d.Genuine = func(height uint64, notice, _ []byte) bool {
		want, _ := contents(height, 0)
		return bytes.Equal(notice, want)
	}
	b.t.Cleanup(d.Close)
	return d
}

func contents(height uint64, size int) (notice, file []byte) {
	both := make([]byte, 100+size)
	_, _ = rand.NewChaCha8([32]byte{byte(height)}).Read(both)
	return both[:100], both[100:]
}

func (b *bank) deal(d *Dealer, height uint64, size int) {
	b.t.Helper()
	notice, file := contents(height, size)
	if err := d.Deal(b.t.Context(), height, notice, file); err != nil {
		b.t.Fatal(err)
	}
	synctest.Wait()
}

func anything(_, _ []byte) bool { return true }

func (b *bank) returns(height uint64, size int) bool {
	notice, file := b.dealer(dealerNode).Withdraw(b.t.Context(), height, anything)
	wantNotice, wantFile := contents(height, size)
	if notice != nil && (!bytes.Equal(notice, wantNotice) || !bytes.Equal(file, wantFile)) {
		b.t.Errorf("height %d has come back changed", height)
	}
	return notice != nil
}

// lie has a relay answer every request alike.
func (b *bank) lie(relay genesis.Node, answer frame) {
	b.stop(relay)
	b.handlers[relay] = func(_ genesis.Node, c net.Conn) {
		for _, err := readFrame(c, maxPiece); err == nil && answer.write(c) == nil; _, err = readFrame(c, maxPiece) {
		}
	}
}

func TestABatchComesBackFromAnyHalfOfAGroupWhateverTheRestDo(t *testing.T) {
	const size = 10_001
	pieceOf := func(b *bank, relay genesis.Node, height uint64) []byte {
		return fixture.Must(b.shelf(relay).files.Get(height))
	}
	for name, fail := range map[string]func(*bank, genesis.Node){
		"they are down":             (*bank).stop,
		"they are wiped":            func(b *bank, r genesis.Node) { b.start(r, vfs.NewMem()) },
		"they send another height":  func(b *bank, r genesis.Node) { b.lie(r, frame{height: 1, piece: pieceOf(b, r, 2)}) },
		"they send another's piece": func(b *bank, r genesis.Node) { b.lie(r, frame{height: 1, piece: pieceOf(b, 12, 1)}) },
		"they change a byte": func(b *bank, r genesis.Node) {
			piece := pieceOf(b, r, 1)
			piece[len(piece)/2]++
			b.lie(r, frame{height: 1, piece: piece})
		},
		"they stall": func(b *bank, r genesis.Node) {
			b.stop(r)
			b.handlers[r] = func(_ genesis.Node, c net.Conn) { _, _ = io.Copy(io.Discard, c) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBank(t, func(b *bank) {
				d := b.dealer(dealerNode)
				b.deal(d, 1, size)
				b.deal(d, 2, size)
				for _, relay := range []genesis.Node{0, 2, 6} {
					fail(b, relay)
				}
				b.start(4, b.disks[4])
				if began := time.Now(); !b.returns(1, size) || time.Since(began) > 0 {
					b.t.Errorf("four of seven have their pieces, and after %v it has no batch", time.Since(began))
				}
				fail(b, 8)
				if began := time.Now(); b.returns(1, size) || time.Since(began) > patience {
					b.t.Errorf("three of seven have their pieces, and it has a batch, or has waited for %v", time.Since(began))
				}
			})
		})
	}
}

// Every builder's group is then the same relays, so none is spared by luck.
func TestWhereGroupsOverlapAThirdOfOneRebuildABatch(t *testing.T) {
	const few, size = 6, 130_000
	g := fixture.NewChain(few, 4, time.Second).Genesis
	inBank(t, func(b *bank) {
		start := func(relay genesis.Node) {
			b.stop(relay)
			b.vaults[relay] = fixture.Must(OpenVault(g, relay, plug{b, relay}, seated, noHeads, vfs.NewMem(), "/", quiet))
		}
		for relay := range few {
			start(relay)
		}
		d := NewDealer(g, few, plug{b, few}, func(genesis.Node) bool { return true })
		defer d.Close()
		b.deal(d, 1, size)
		for relay := 2; relay < few; relay++ {
			start(relay)
		}
		_, want := contents(1, size)
		if _, file := d.Withdraw(b.t.Context(), 1, anything); !bytes.Equal(file, want) || d.Below(b.t.Context(), 9) != 1 {
			b.t.Error("two relays of six have their pieces, and the batch is lost")
		}
		b.deal(d, 2, 3*maxPiece-1000) // a third could not hold it
	})
}

func TestADealFailsUntilHalfOfTheGroupHaveSyncedIt(t *testing.T) {
	inBank(t, func(b *bank) {
		d := b.dealer(dealerNode)
		b.deal(d, 1, 10)
		for _, relay := range []genesis.Node{0, 2, 4, 6} {
			b.stop(relay)
		}
		if d.Deal(b.t.Context(), 2, []byte{1}, []byte{2}) == nil {
			b.t.Error("it is content with three of seven")
		}
		b.start(0, b.disks[0])
		time.Sleep(redialPause)
		if b.deal(d, 2, 10); !b.returns(2, 10) {
			b.t.Error("the pieces of the deal that failed spoil the next")
		}
	})
}

func TestNoMinorityOfAGroupHidesOrInventsAHeight(t *testing.T) {
	for _, claim := range []uint64{0, 99} {
		inBank(t, func(b *bank) {
			b.deal(b.dealer(dealerNode), 5, 10)
			for _, relay := range []genesis.Node{0, 2, 4} {
				b.lie(relay, frame{height: claim})
			}
			if below := b.dealer(dealerNode).Below(b.t.Context(), 100); below != 5 {
				b.t.Errorf("with three of seven claiming %d, it finds %d", claim, below)
			}
		})
	}
}

func TestRelaysThatAreAwayAreNotTakenToLackAPiece(t *testing.T) {
	inBank(t, func(b *bank) {
		want := func(want bool) {
			b.t.Helper()
			if got := b.dealer(dealerNode).InReach(b.t.Context(), 1); got != want {
				b.t.Errorf("whether it has heard from enough: %v", got)
			}
		}
		b.deal(b.dealer(dealerNode), 1, 10)
		for _, relay := range []genesis.Node{0, 2, 4} {
			b.start(relay, vfs.NewMem())
		}
		want(true)
		b.stop(6)
		want(false)
		b.start(6, vfs.NewMem())
		want(true)
	})
}

func TestRelaysThatAreAwayAreAwaitedForTheCutThatABatchHas(t *testing.T) {
	const size = 10_001
	grown := fixture.NewChain(dealerNode, 2, time.Second).Genesis
	clear(grown.Relays[2:])
	for name, dealer := range map[string]func(*bank) *Dealer{
		"the group has grown since genesis": func(b *bank) *Dealer { return NewDealer(grown, dealerNode, plug{b, dealerNode}, seated) },
		"it has shrunk since the deal": func(b *bank) *Dealer {
			return NewDealer(network.Genesis, dealerNode, plug{b, dealerNode}, func(r genesis.Node) bool { return 2 < r && seated(r) })
		},
		"a relay claims a piece": func(b *bank) *Dealer {
			b.lie(0, frame{height: 1})
			return NewDealer(network.Genesis, dealerNode, plug{b, dealerNode}, seated)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBank(t, func(b *bank) {
				b.deal(b.dealer(dealerNode), 1, size)
				for _, relay := range []genesis.Node{0, 2, 4} {
					b.start(relay, vfs.NewMem())
				}
				b.stop(6)
				d := dealer(b)
				defer d.Close()
				if d.InReach(b.t.Context(), 1) {
					b.t.Error("it has three pieces of the four that it needs, and does not wait for the relay that is away")
				}
				b.start(6, vfs.NewMem())
				if time.Sleep(redialPause); !d.InReach(b.t.Context(), 1) {
					b.t.Error("every relay has answered, and it waits")
				}
			})
		})
	}
}

func TestARelayServesOnlyItsOwnDealer(t *testing.T) {
	inBank(t, func(b *bank) {
		c := fixture.Must(plug{b, dealerNode + 1}.Open(b.t.Context(), 0, Service))
		if (frame{height: 1, piece: []byte{1}}).write(c) == nil || b.shelf(0).files.Has(1) {
			b.t.Error("it takes another builder's piece")
		}
	})
}

func TestABuilderWithNoRelayOfItsOwnDealsAsAGuest(t *testing.T) {
	inBank(t, func(b *bank) {
		even := func(r genesis.Node) bool { return r < relays && r%2 == 0 }
		start := func() {
			for relay := 0; relay < relays; relay += 2 {
				b.stop(relay)
				b.vaults[relay] = fixture.Must(OpenVault(network.Genesis, relay, plug{b, relay}, even, noHeads, b.disks[relay], "/", quiet))
			}
		}
		d := NewDealer(network.Genesis, dealerNode+1, plug{b, dealerNode + 1}, even)
		defer d.Close()
		start()
		b.deal(d, 1, 1000)
		start()
		_, want := contents(1, 1000)
		if _, file := d.Withdraw(b.t.Context(), 1, anything); !bytes.Equal(file, want) {
			b.t.Error("its hosts have restarted, and the batch is lost")
		}
	})
}

func noHeads(uint64) (chain.Head, bool) { return chain.Head{}, false }

// No key goes into it, so it holds for any holder of the builder's seat, and a group of any size.
func TestOneRelayIsEnoughToBringBackHeadsWhateverTheRestSend(t *testing.T) {
	inBank(t, func(b *bank) {
		kept := chain.Heads(func(height uint64) (chain.Head, bool) { return chain.Head{Height: height}, height > 5 })
		want := kept.Down(9, 4, answerHeadsBytes)
		isTrue := func(trail []byte) bool { return bytes.Equal(trail, want) }
		for _, relay := range []genesis.Node{0, 2, 4} {
			b.lie(relay, frame{height: 9, piece: chain.Head{Height: 9, Items: 1}.Append(nil)})
		}
		b.stop(6)
		if b.dealer(dealerNode).Heads(b.t.Context(), 9, isTrue) {
			b.t.Error("no relay has the heads, and they have come")
		}
		synctest.Wait()
		if b.shelf(12).heads = kept; !b.dealer(dealerNode).Heads(b.t.Context(), 9, isTrue) {
			b.t.Error("one relay has the heads, and they have not come")
		}
	})
}

func TestAHostileDealerCostsARelayABoundedDiskAndLine(t *testing.T) {
	inBank(t, func(b *bank) {
		const pieces = 2 * vaultBytes / maxPiece
		b.shelf(0).room = vaultBytes
		b.shelf(0).allowed = rate.NewLimiter(vaultBytesPerS, vaultBytes) // as at full size: see TestARelayTakesPiecesAsFastAsTheRatingMakesThem
		began, piece := time.Now(), make([]byte, maxPiece)
		for height := uint64(1); height <= pieces; height++ {
			c := fixture.Must(plug{b, dealerNode}.Open(b.t.Context(), 0, Service))
			if err := (frame{height: height, piece: piece}).write(c); err != nil {
				b.t.Fatal(err)
			}
			fixture.Must(readFrame(c, maxPiece))
		}
		if took, least := time.Since(began), (vaultBytes-maxPiece)/vaultBytesPerS*time.Second; took < least {
			b.t.Errorf("it has taken two vaults' worth in %v, want at least %v", took, least)
		}
		b.start(0, b.disks[0])
		if v := b.shelf(0); v.bytes > vaultBytes || !v.files.Has(pieces) {
			b.t.Errorf("it has %d bytes, of the heights %v", v.bytes, v.files.Heights())
		}
	})
}

func TestARelayCanSendABuilderAPieceOnlyWhenItIsAskedFor(t *testing.T) {
	inBank(t, func(b *bank) {
		b.stop(0)
		b.handlers[0] = func(_ genesis.Node, c net.Conn) {
			if request, err := readFrame(c, maxPiece); err == nil && (frame{height: request.height, piece: make([]byte, maxPiece)}).write(c) == nil {
				b.t.Errorf("the builder has read %d bytes that it did not ask for", maxPiece)
			}
		}
		b.deal(b.dealer(dealerNode), 1, 10)
		if below := b.dealer(dealerNode).Below(b.t.Context(), 2); below != 1 {
			b.t.Errorf("it finds %d", below)
		}
	})
}

func TestWhatAFormerDealerLeftCannotCrowdOutNewPieces(t *testing.T) {
	inBank(t, func(b *bank) {
		piece := make([]byte, vaultBytes/16-100)
		for i := range uint64(16) {
			b.shelf(0).answer(frame{height: 1<<60 + i, piece: piece})
		}
		b.start(0, b.disks[0])
		b.shelf(0).room = vaultBytes
		d := b.dealer(dealerNode)
		b.deal(d, 1, 10)
		b.deal(d, 2, 10)
		if files := b.shelf(0).files; !files.Has(1) || !files.Has(2) {
			b.t.Errorf("it has said that it kept the pieces of 1 and 2, and has those of %v", files.Heights())
		}
	})
}

func TestOneDealerCannotSpoilOrCrowdOutAnothersPieces(t *testing.T) {
	few := fixture.NewChain(2, 2, time.Second).Genesis
	v := fixture.Must(OpenVault(few, 0, plug{new(bank), 0}, seated, noHeads, vfs.NewMem(), "/", quiet))
	defer v.Close()
	honest, hostile := v.shelves[2], v.shelves[3]
	hostile.room = vaultBytes / 2
	honest.answer(frame{height: 1, piece: []byte{1}})
	for height := range uint64(10) {
		hostile.answer(frame{height: height + 1, piece: make([]byte, maxPiece)})
	}
	if kept := honest.answer(frame{height: 1, wanted: true}).piece; !bytes.Equal(kept, []byte{1}) || hostile.bytes > vaultBytes/2 {
		t.Errorf("the one's piece has %d bytes, and the other's have %d", len(kept), hostile.bytes)
	}
}

func TestARelayThatIsBackIsGivenWhatItHasMissed(t *testing.T) {
	inBank(t, func(b *bank) {
		d := b.dealer(dealerNode)
		b.mend(d, 1, 10)
		b.stop(0)
		b.deal(d, 2, 10)
		b.deal(d, 3, 10)
		b.start(0, b.disks[0])
		time.Sleep(redialPause)
		if b.mend(d, 4, 10); !slices.Equal(b.shelf(0).files.Heights(), []uint64{1, 2, 3, 4}) {
			b.t.Errorf("it has %v", b.shelf(0).files.Heights())
		}
	})
}

func TestRestoringAnOldBatchPushesOutNoLaterOne(t *testing.T) {
	inBank(t, func(b *bank) {
		d := b.dealer(dealerNode)
		for relay := 0; relay < relays; relay += 2 {
			b.shelf(relay).room = 3 * leastBytes
		}
		b.deal(d, 3, 10)
		b.deal(d, 4, 10)
		for _, height := range []uint64{3, 2, 1} {
			notice, file := contents(height, 10)
			if full, err := d.Restore(b.t.Context(), height, notice, file); err != nil || full != (height == 1) {
				b.t.Errorf("at height %d, the relays are full: %v, %v", height, full, err)
			}
		}
		if synctest.Wait(); !b.returns(2, 10) || !b.returns(3, 10) || !b.returns(4, 10) {
			b.t.Errorf("a relay has %v", b.shelf(0).files.Heights())
		}
		for _, relay := range []genesis.Node{0, 2, 4, 6} {
			b.stop(relay)
		}
		if _, err := d.Restore(b.t.Context(), 4, []byte("another"), nil); err == nil {
			b.t.Error("three relays of seven are up, and it is content")
		}
	})
}

// BenchmarkCutARatedBatch is a builder's work for a block of 10 s, with 100 relays in its group.
func BenchmarkCutARatedBatch(b *testing.B) {
	notice, file := make([]byte, 2<<20), make([]byte, 200_000*300+68_000*40)
	var pieces [][]byte
	for b.Loop() {
		pieces = fixture.Must(cut(1, notice, file, 100, false))
	}
	b.ReportMetric(float64(len(pieces[0])), "piece-B")
}

func TestASurveyFailsJustWhenADealWould(t *testing.T) {
	inBank(t, func(b *bank) {
		for _, relay := range b.dealer(dealerNode).group(dealerNode) {
			b.stop(relay)
			notice, file := contents(5, 10)
			_, surveyed := b.dealer(dealerNode).Survey(b.t.Context(), 3)
			if dealt := b.dealer(dealerNode).Deal(b.t.Context(), 5, notice, file); (surveyed == nil) != (dealt == nil) {
				b.t.Errorf("with the relays up to %d away, a survey gives %v, and a deal %v", relay, surveyed, dealt)
			}
		}
	})
}
