package main

import (
	"encoding/binary"
	"net"
	"os"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/tidewater-chain/tidewater/client"
	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

func TestKeygenNamesTheSenderThatItsKeySignsAs(t *testing.T) {
	t.Chdir(t.TempDir())
	mustExecute(t, "genesis", "--relays", "1")
	name := mustExecute(t, "keygen", "sender")
	body, _, err := item.Cut([]byte(mustExecute(t, "prove", "--sender", "sender.key")))
	if err != nil || body.Sender().String()+"\n" != name {
		t.Errorf("keygen printed %q, and the item is %x: %v", name, body, err)
	}
}

func TestSubmitGivesUpOnASilentRelay(t *testing.T) {
	t.Chdir(t.TempDir())
	mustExecute(t, "genesis", "--relays", "1")
	silent := fixture.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	if _, err := execute(t, "submit", "--relay", silent.Addr().String(), "--timeout", "100ms"); err == nil || !strings.Contains(err.Error(), "--timeout") {
		t.Errorf("got %v", err)
	}
}

func TestSubmitDoesNotCallALostItemExpired(t *testing.T) {
	relay := client.NewNode("relay.example:7400", nil)
	if said := explain(client.Story{State: client.StateLost}, relay); !strings.Contains(said, "damaged") {
		t.Errorf("of a lost item, it says %q", said)
	}
}

func TestSubmitTellsOfAHalt(t *testing.T) {
	story := client.Story{State: client.StateCovered, Halt: &client.Halt{ForMs: 9000, WaitsFor: "builders"}}
	if said := explain(story, nil); !strings.Contains(said, "stood for 9s") {
		t.Errorf("in a halt, it says %q", said)
	}
}

func TestTheVersionFlagIsTheVersionCommand(t *testing.T) {
	var out strings.Builder
	status := -1
	_, _ = newParser(t.Context(), kong.Writers(&out, &out), kong.Exit(func(s int) { status = s })).Parse([]string{"--version"})
	if want := mustExecute(t, "version"); status != 0 || out.String() != want {
		t.Errorf("got %q and exit status %d, want %q", &out, status, want)
	}
}

func TestABadLinesAnswerIsAsLongAsTheNetworksProofs(t *testing.T) {
	t.Chdir(t.TempDir())
	mustExecute(t, "genesis", "--relays", "1", "--prover", "flock")
	writeFile(t, "lines", "x\n")
	lines, stdin := fixture.Must(os.Open("lines")), os.Stdin
	os.Stdin = lines
	defer func() { os.Stdin = stdin; lines.Close() }()
	out, err := execute(t, "prove", "--stdin")
	_, answer, _ := strings.Cut(out, "\n") // after the complaint
	if err == nil || len(answer) < item.HeaderSize {
		t.Fatalf("it printed %d bytes: %v", len(out), err)
	}
	reason := int(binary.BigEndian.Uint16([]byte(answer[item.HeaderSize-2:])))
	if got, want := len(answer)-item.HeaderSize-reason, fixture.Must(genesis.Load("genesis.json")).ProofSizes().Most; got != want {
		t.Errorf("%d bytes stand for the proof, want %d", got, want)
	}
}
