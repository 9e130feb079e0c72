package scenario

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
	"github.com/tidewater-chain/tidewater/item"
)

func TestItemsAreValidExactlyWhenPlannedToBe(t *testing.T) {
	network := fixture.NewNetwork(1, "free")
	plan := mustParse(t, map[int]string{12: `until = "100ms"`, 20: "invalid_share = 1.0"})
	items := NewItems(plan, network.ID, [32]byte{1})
	met := map[Defect]bool{}
	for s := range plan.Sends() {
		body, proof, err := items.Submission(s, fixture.Now, network.Prover)
		if err != nil {
			t.Fatal(err)
		}
		proven := network.Prover.VerifyItem(body.ID(), proof) == nil
		live := body.Expiry() > fixture.Now.Add(s.At)
		if proven != (s.Defect == Valid || s.Defect == Expired) || live != (s.Defect != Expired) {
			t.Errorf("%v: proven %v, live %v", s.Defect, proven, live)
		}
		met[s.Defect] = true
	}
	if len(met) != int(defects) {
		t.Errorf("met only %v", met)
	}
}

func TestMachinesAgreeOnItemsAndRunsDoNot(t *testing.T) {
	plan := mustParse(t, map[int]string{12: `until = "3s"`})
	here, there := NewItems(plan, item.Network{}, [32]byte{1}), NewItems(plan, item.Network{}, [32]byte{1})
	nextRun := NewItems(plan, item.Network{}, [32]byte{2})
	index := there.Index(fixture.Now)
	var previous item.Body
	size, count := 0, 0
	for s := range plan.Sends() {
		body := here.Body(s, fixture.Now)
		if bytes.Equal(body, previous) != s.Duplicate {
			t.Fatalf("send %d: only a duplicate may repeat an item", s.Seq)
		}
		if number, ok := index.Lookup(body.ID()); !ok || number != s.Item {
			t.Fatalf("item %d: another machine's index says %d, %v", s.Item, number, ok)
		}
		if _, ok := index.Lookup(nextRun.Body(s, fixture.Now).ID()); ok {
			t.Fatalf("item %d is the same in another run", s.Item)
		}
		previous, size, count = body, size+len(body), count+1
	}
	near(t, "mean size", float64(size)/float64(count), 300, 0.03)
}

func TestAQuickUploadHasTheSameBytesAsAWallets(t *testing.T) {
	network := fixture.NewNetwork(1, "free")
	plan := mustParse(t, map[int]string{12: `until = "300ms"`, 20: "invalid_share = 0.7\nbundle_share = 0.7\nbundle_items = [2, 20]"})
	items := NewItems(plan, network.ID, [32]byte{1})
	met, bundles := map[Defect]bool{}, 0
	for u := range plan.Uploads() {
		bodies, proof, err := items.Upload(u, fixture.Now, network.Prover)
		quickBodies, quickProof := items.QuickUpload(u, fixture.Now, network.Prover)
		if err != nil || !reflect.DeepEqual(bodies, quickBodies) || !bytes.Equal(proof, quickProof) {
			t.Fatalf("%d items, %v: the two differ (%v)", len(u), u[0].Defect, err)
		}
		met[u[0].Defect], bundles = true, bundles+min(1, len(u)-1)
	}
	if len(met) != int(defects) || bundles == 0 {
		t.Errorf("met only %v, and %d bundles", met, bundles)
	}
}
