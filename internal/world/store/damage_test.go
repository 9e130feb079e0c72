package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// harms returns what may become of a file: nil for its deletion, and otherwise
// its new contents. It is cut at the start of each frame, where no checksum can tell.
func harms(name string, data []byte) [][]byte {
	flipped := slices.Clone(data)
	flipped[len(data)/2] ^= 1
	left := [][]byte{nil, flipped, data[:len(data)/2]}
	for at, f := int64(0), newFramer(name); at < int64(len(data)); {
		h, _ := f.headerAt(data, at)
		if h.length > 0 {
			left = append(left, data[:at])
		}
		at += headerBytes + h.length
	}
	return left
}

func diskOf(files map[string][]byte) vfs.FS {
	d := folder{vfs.NewMem(), dir}
	err := d.make()
	for name, data := range files {
		if data != nil && err == nil {
			err = d.write(name, slices.Clone(data))
		}
	}
	return fixture.Must(d.fs, err)
}

func TestEveryCombinationOfDamageIsReported(t *testing.T) {
	disk := vfs.NewMem()
	l, _ := open(t, disk)
	l.stories.fileBytes = storyFileBytes
	new(confirmed).work(l, 1)
	l.Close()
	names := slices.DeleteFunc(files(disk, ""), func(name string) bool { return name == "LOCK" })
	left, tried := make(map[string][]byte), 0
	var try func(rest []string, story string)
	try = func(rest []string, story string) {
		if len(rest) == 0 {
			tried++
			wiped := strings.Count(story, " 0;") == len(names)
			if _, reports, err := recoverFrom(diskOf(left)); err != nil || (reports == 0) != (story == "" || wiped) {
				t.Fatalf("%s %d reports, %v", story, reports, err)
			}
			return
		}
		name := rest[0]
		left[name] = contents(disk, name)
		try(rest[1:], story)
		for i, data := range harms(name, left[name]) {
			left[name] = data
			try(rest[1:], fmt.Sprintf("%s%s has harm %d; ", story, name, i))
			left[name] = contents(disk, name)
		}
	}
	try(names, "")
	t.Logf("%d combinations over %v", tried, names)
}

func TestDamageIsReportedUntilACheckpointHasFollowed(t *testing.T) {
	disk := vfs.NewMem()
	l, _ := open(t, disk)
	new(confirmed).work(l, 1)
	for _, name := range []string{files(disk, ".items")[0], files(disk, ".stories")[1]} {
		if err := l.dir.remove(name); err != nil {
			t.Fatal(err)
		}
	}
	l, first := reopen(t, l, disk)
	logItems(t, l, 7, 7)
	l, second := reopen(t, l, disk)
	if err := logCheckpoint(l, checkpointThrough(7), fixture.Now); err != nil {
		t.Fatal(err)
	}
	if _, third := reopen(t, l, disk); first.Damage != 2 || second.Damage == 0 || third.Damage != 0 {
		t.Errorf("three starts reported %d, %d and %d", first.Damage, second.Damage, third.Damage)
	}
}

func formatLine(version int) string { return markLine(fmt.Sprintf(formatText, version)) }

func TestAFolderOfAnotherFormatIsRefusedAndADamagedMarkIsNot(t *testing.T) {
	mark := []byte(formatLine(Format + 1))
	if err := CheckFormat(diskOf(map[string][]byte{formatFile: mark}), dir); err == nil || !strings.Contains(err.Error(), fmt.Sprint("format ", Format+1)) {
		t.Errorf("got %v", err)
	}
	marks := [][]byte{nil, {}}
	for bit := range 8 * len(mark) {
		flipped := []byte(formatLine(Format))
		flipped[bit/8] ^= 1 << (bit % 8)
		marks = append(marks, flipped)
	}
	for _, mark := range marks {
		disk := diskOf(map[string][]byte{formatFile: mark})
		err := errors.Join(CheckFormat(disk, dir), MarkFormat(disk, dir, quiet))
		if now, _ := (folder{disk, dir}).read(formatFile); err != nil || string(now) != formatLine(Format) {
			t.Errorf("%q became %q: %v", mark, now, err)
		}
	}
}

func TestAFolderOfFormatOneIsMarkedSoThatItsOwnReleaseRefusesIt(t *testing.T) {
	disk := diskOf(map[string][]byte{formatFile: []byte(formatLine(1))})
	err := errors.Join(CheckFormat(disk, dir), MarkFormat(disk, dir, quiet))
	if now, _ := (folder{disk, dir}).read(formatFile); err != nil || string(now) != formatLine(Format) || Format == 1 {
		t.Errorf("the mark became %q: %v", now, err)
	}
}
