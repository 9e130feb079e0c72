package test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-chain/tidewater/batch"
	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/internal/wait"
	"github.com/tidewater-chain/tidewater/item"
)

var haltFor = flag.Duration("halt", 0, "play TestOrdersOutlastAHalt, with a halt of this length; over 5m")

// serve starts prove --serve, and returns its URL.
func (s *site) serve(flags ...string) (string, *exec.Cmd) {
	cmd := s.command(append([]string{"prove", "--serve", "127.0.0.1:0"}, flags...)...)
	out := fixture.Must(cmd.StdoutPipe())
	check(s.T, cmd.Start())
	s.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	return strings.TrimSpace(strings.TrimPrefix(fixture.Must(bufio.NewReader(out).ReadString('\n')), "Proving at ")), cmd
}

// signOrders writes a file of so many.
func (s *site) signOrders(file string, count int, deadline string) (orders []item.Order) {
	cmd := s.command("sign", "--sender", "sender.key", "--deadline", deadline, "--stdin", "--out", file)
	cmd.Stdin = strings.NewReader(strings.Repeat(`{"amount": 250, "target": "`+item.Hash{9}.String()+`"}`+"\n", count))
	fixture.Must(cmd.Output())
	return linesOf[item.Order](s.T, string(fixture.Must(os.ReadFile(filepath.Join(s.dir, file)))))
}

func linesOf[T any](t *testing.T, text string) (values []T) {
	for line := range strings.Lines(text) {
		values = append(values, *new(T))
		check(t, json.Unmarshal([]byte(line), &values[len(values)-1]))
	}
	return values
}

// post is a phone's upload.
func post(ctx context.Context, url string, parts ...[]byte) (status int, answer []byte) {
	response, err := http.DefaultClient.Do(fixture.Must(http.NewRequestWithContext(ctx, "POST", url, bytes.NewReader(slices.Concat(parts...)))))
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	answer, _ = io.ReadAll(response.Body)
	return response.StatusCode, answer
}

func postOrder(ctx context.Context, service string, o item.Order) (told client.Outcome) {
	_, answer := post(ctx, fmt.Sprint(service, "/pay?start_ms=", o.Start), o.Last, o.Key, o.Signature)
	_ = json.Unmarshal(answer, &told) // it then has no state
	return told
}

// timesPaid reads every batch of a builder, and counts its items by their nonces.
func (s *site) timesPaid(builder int) map[uint64]int {
	paid, node := map[uint64]int{}, client.NewNode(s.api(builder), nil)
	top := s.awaitReadyAbove(builder, s.awaitReadyAbove(builder, 0).Height+2).Height - 2
	for height := uint64(1); height <= top; {
		file, err := node.BatchFile(s.ctx, height)
		if check(s.T, s.ctx.Err()); err != nil {
			time.Sleep(100 * time.Millisecond)
			continue
		}
		var b batch.Batch
		check(s.T, b.UnmarshalBinary(file))
		for _, e := range b.Ordered() {
			paid[e.Body.Nonce()]++
		}
		height++
	}
	return paid
}

func (s *site) wantPaid(paid map[uint64]int, times int, orders ...item.Order) {
	s.Helper()
	for _, o := range orders {
		if got := paid[o.Last.Nonce()]; got != times {
			s.Errorf("order %v is paid %d times, want %d", o.ID(), got, times)
		}
	}
}

func TestOrdersArePaidOnceByTheCommandAndTheService(t *testing.T) {
	s := newSite(t, "--relays", "2", "--builders", "1")
	s.must("keygen", "sender")
	orders := s.signOrders("pay.orders", 50, "72h")
	phones := s.signOrders("phone.orders", 1, "72h")[0]
	if info := fixture.Must(os.Stat(filepath.Join(s.dir, "pay.orders"))); info.Mode().Perm() != 0o600 {
		t.Errorf("the orders' file has mode %v", info.Mode())
	}
	for n := range s.genesis.Nodes() {
		s.start(n)
	}
	s.awaitReadyAbove(0, 0)
	for _, records := range []string{"first", "first", "another"} {
		told := linesOf[client.Outcome](t, s.must("submit", "--relay", s.api(0), "--signed", "pay.orders", "--records", records))
		if len(told) != len(orders) || slices.ContainsFunc(told, func(o client.Outcome) bool { return o.State != client.StatePaid }) {
			t.Errorf("it printed %+v", told)
		}
	}

	service, _ := s.serve("--relay", s.api(1))
	forged := phones
	forged.Signature = orders[0].Signature
	if told := postOrder(s.ctx, service, forged); told.State != client.StateInvalid {
		t.Errorf("with another signature: %+v", told)
	}
	for _, o := range []item.Order{phones, phones, orders[0]} {
		told := postOrder(s.ctx, service, o)
		for told.State == client.StatePending {
			response := fixture.Must(http.Get(fmt.Sprint(service, "/orders/", o.ID())))
			check(t, json.NewDecoder(response.Body).Decode(&told))
			response.Body.Close()
		}
		if told.State != client.StatePaid || told.Order != o.ID() {
			t.Errorf("the service says %+v", told)
		}
	}
	s.wantPaid(s.timesPaid(2), 1, append(orders, phones)...)

	key := item.NewKey([32]byte{7})
	var phonesAtOnce sync.WaitGroup
	for nonce := range uint64(20) {
		phonesAtOnce.Go(func() {
			it := item.Item{Kind: item.Transaction, Network: s.genesis.Network(), Sender: key.Sender(), Nonce: nonce, Expiry: item.TimeOf(time.Now().Add(100 * time.Second))}
			want := `"replicated":true`
			if nonce == 0 {
				it.Expiry, want = it.Expiry.Add(time.Hour), `"code":"expires_too_late"`
			}
			signed := key.Sign(fixture.Must(it.Encode()))
			status, answer := http.StatusServiceUnavailable, []byte(nil)
			for (status == http.StatusServiceUnavailable || status == http.StatusGatewayTimeout || status == http.StatusTooManyRequests) && s.ctx.Err() == nil {
				status, answer = post(s.ctx, service+"/submit", signed.Body, signed.Key, signed.Signature)
			}
			if !bytes.Contains(answer, []byte(want)) || len(answer) > 1000 {
				t.Errorf("item %d: %d, %s", nonce, status, answer)
			}
		})
	}
	phonesAtOnce.Wait()
}

// untilItEnds kills a payer every 5 to 45 s until it ends by itself, and returns what it printed last.
func (s *site) untilItEnds(seed uint64, records func() string, args ...string) string {
	for random := rand.New(rand.NewPCG(seed, 0)); s.ctx.Err() == nil; {
		cmd := s.command(slices.Concat([]string{"submit", "--records", records()}, args)...)
		var out bytes.Buffer
		if cmd.Stdout = &out; cmd.Start() != nil {
			break
		}
		kill := time.AfterFunc(time.Duration(5+random.IntN(40))*time.Second, func() { _ = cmd.Process.Kill() })
		_ = cmd.Wait() // the caller judges what it printed
		if kill.Stop(); cmd.ProcessState.Exited() {
			return out.String()
		}
	}
	return ""
}

// Two of four builders are killed. Meanwhile three payers have the same orders, and are killed again and again: one keeps its records, one
// loses them each time, and one is a service. Other orders have their deadline in the halt. Afterwards a record from before the halt is restored.
func TestOrdersOutlastAHalt(t *testing.T) {
	if *haltFor == 0 {
		t.Skip("it takes over ten minutes: see `.ci/run orders`")
	}
	s := newSite(t, "--relays", "4", "--builders", "4")
	ctx, cancel := context.WithTimeout(t.Context(), *haltFor+2*patience)
	defer cancel()
	s.ctx = ctx
	for n := range s.genesis.Nodes() {
		s.start(n)
	}
	s.must("keygen", "sender")
	for n := 4; n < 8; n++ {
		s.awaitVoting(n)
	}
	s.awaitReadyAbove(0, 1)
	nodes := []string{"--relay", s.api(0) + "," + s.api(1) + "," + s.api(2), "--builder", s.api(4) + "," + s.api(5) + "," + s.api(6)}
	early := s.signOrders("early.orders", 100, "72h")
	paysEarly := s.command(append([]string{"submit", "--signed", "early.orders", "--records", "kept"}, nodes...)...)
	check(t, paysEarly.Start())
	time.Sleep(700 * time.Millisecond) // these are on their way, or in the last batches
	s.kill(6)
	s.kill(7)
	_, _ = paysEarly.Process.Kill(), paysEarly.Wait()
	long, short := s.signOrders("long.orders", 200, "72h"), s.signOrders("short.orders", 20, "5m")

	var payers sync.WaitGroup
	pay := func(seed uint64, file string, count int, want client.State, records func() string) {
		payers.Go(func() {
			told := linesOf[client.Outcome](t, s.untilItEnds(seed, records, append([]string{"--signed", file}, nodes...)...))
			if len(told) != count || slices.ContainsFunc(told, func(o client.Outcome) bool { return o.State != want }) {
				t.Errorf("of %s, payer %d printed %+v", file, seed, told)
			}
		})
	}
	kept := func() string { return "kept" }
	pay(1, "early.orders", len(early), client.StatePaid, kept)
	pay(2, "long.orders", len(long), client.StatePaid, kept)
	pay(3, "long.orders", len(long), client.StatePaid, t.TempDir)
	pay(4, "short.orders", len(short), client.StateLapsed, kept)
	payers.Go(func() {
		for told := (client.Outcome{}); told.State != client.StatePaid && s.ctx.Err() == nil; {
			service, cmd := s.serve(nodes...)
			if told = postOrder(s.ctx, service, long[0]); told.State != client.StatePending && told.State != client.StatePaid {
				t.Errorf("the service says %+v", told)
				return
			}
			_ = cmd.Process.Kill()
		}
	})
	wait.For(s.ctx, time.Minute)
	copied := exec.Command("cp", "-r", "kept", "restored")
	copied.Dir = s.dir
	_ = copied.Run() // a temporary file may go meanwhile
	wait.For(s.ctx, *haltFor-time.Minute)
	s.start(6)
	s.start(7)
	back := time.Now()
	payers.Wait()
	if took := time.Since(back); took > 2*time.Minute {
		t.Errorf("the payers ended %v after the builders' return", took)
	}
	t.Logf("every payer had ended %v after the builders' return", time.Since(back))

	wait.For(s.ctx, item.OrderStep) // so that another item would be due
	pay(5, "long.orders", len(long), client.StatePaid, func() string { return "restored" })
	payers.Wait()
	paid := s.timesPaid(4)
	s.wantPaid(paid, 1, slices.Concat(early, long)...)
	s.wantPaid(paid, 0, short...)
}
