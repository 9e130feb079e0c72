package deposit

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-chain/tidewater/genesis"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// A smallDisk makes no file once it is full.
type smallDisk struct {
	vfs.FS
	size int
}

func (d *smallDisk) used(dir string) (bytes int) {
	for _, name := range fixture.Must(d.List(dir)) {
		if info := fixture.Must(d.Stat(d.PathJoin(dir, name))); info.IsDir() {
			bytes += d.used(d.PathJoin(dir, name))
		} else {
			bytes += int(info.Size())
		}
	}
	return bytes
}

func (d *smallDisk) free() int { return max(0, d.size-d.used("/")) }

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(d.free()), TotalBytes: uint64(d.size)}, nil
}

func (d *smallDisk) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	if d.free() == 0 {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(name, c)
}

// twoShelves are those of a relay that has two dealers.
func twoShelves(t *testing.T, disk vfs.FS, rating int) (one, other *shelf) {
	g := fixture.NewChain(2, 2, 10*time.Second).With(func(g *genesis.Genesis) { g.RatedItemsPerS = rating }).Genesis
	v := fixture.Must(OpenVault(g, 0, plug{new(bank), 0}, seated, noHeads, disk, "/", quiet))
	t.Cleanup(func() { fixture.Must(0, v.Close()) })
	return v.shelves[2], v.shelves[3]
}

// flood deals so many bytes as pieces, or as parts.
func flood(s *shelf, part uint16, bytes int) {
	answer, piece := s.answer, make([]byte, partBytes)
	if part > 0 {
		answer = s.answerPart
	}
	for height := range uint64(bytes / partBytes) {
		answer(frame{height: height + 1, part: part, piece: piece})
	}
}

func TestPiecesLeaveASmallDiskRoomForTheLogAndForOtherDealers(t *testing.T) {
	for _, c := range []struct {
		part          uint16
		rating, share int
	}{{0, 1000, 64 << 20}, {1, 200, 84 << 20}} {
		disk := &smallDisk{vfs.NewMem(), logBytes + 2*c.share}
		honest, hostile := twoShelves(t, disk, c.rating)
		flood(hostile, c.part, disk.size)
		flood(hostile, 0, disk.size)
		flood(honest, 0, 60<<20)
		if free := disk.free(); free < logBytes || !honest.files.Has(1) {
			t.Errorf("with part %d, %d bytes are free, and the honest dealer has %v", c.part, free, honest.files.Heights())
		}
	}
}

func TestAFullDiskTakesANewPieceInPlaceOfTheOldest(t *testing.T) {
	disk := &smallDisk{vfs.NewMem(), 1 << 30}
	s, _ := twoShelves(t, disk, 1000)
	flood(s, 0, vaultBytes)
	disk.size = disk.used("/")
	if s.answer(frame{height: 100, piece: []byte{1}}).height != 100 || disk.used("/") < vaultBytes/2-partBytes {
		t.Errorf("it has %d bytes, of the heights %v", disk.used("/"), s.files.Heights())
	}
}

// Unlike the other tests of hostile dealers, this leaves the room as the relay has computed it.
func TestAHostileDealerGetsNoMoreDiskThanTheRatingNeeds(t *testing.T) {
	// Ten minutes at 100 items a second, in the largest items and with the blocks' proofs, are under this. One relay of two keeps all of that.
	const most = 50e6
	disk := &smallDisk{vfs.NewMem(), 1 << 40}
	s, _ := twoShelves(t, disk, 100)
	if flood(s, 0, 3*most); disk.used("/") > most {
		t.Errorf("its pieces have %d bytes", disk.used("/"))
	}
	largest := s.mostParts(s.dealer) * partBytes
	if flood(s, 1, 3*most+2*largest); largest == 0 || disk.used("/") > 2*most+2*largest {
		t.Errorf("with its parts it has %d bytes, and the largest piece has %d", disk.used("/"), largest)
	}
}
