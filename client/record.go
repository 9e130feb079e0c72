package client

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/tidewater-chain/tidewater/internal/text"
	"github.com/tidewater-chain/tidewater/internal/world/records"
	"github.com/tidewater-chain/tidewater/item"
)

const (
	recordFormat = 1
	// stateIssued is a record's word for an item whose ending it lacks.
	stateIssued State = "issued"
)

// A record is what has been issued for one payment, as docs/paying.md lays it out: a folder of numbered pages, which never change.
//
// Invariant: a page is written only by a process that has read all the pages before it, and only one process gets each number.
// So two can't both issue, and there is no lock for a kill or a pause to leave behind.
type record struct {
	dir    string
	writer text.Writer
	pages  int
	last   issue // its State is empty if there is no page
}

// An issue is one item of a payment, and how it ended.
type issue struct {
	Line   int     `json:"line"`
	ID     item.ID `json:"id"`
	Item   string  `json:"item"`
	State  State   `json:"state"`
	Height uint64  `json:"height,omitempty"`

	body item.Body
}

func issueOf(body item.Body) issue {
	return issue{Line: 1, ID: body.ID(), Item: hex.EncodeToString(body), State: stateIssued, body: body}
}

type page struct {
	Format int     `json:"format"`
	Issues []issue `json:"issues"`
}

// openNamed fails if the name is new to a folder that may not have all of the sender's records.
func openNamed(folder, name string, writer text.Writer) (*record, error) {
	dir, used, err := records.Locate(folder, name)
	if err == nil && !used {
		err = records.CheckBegun(folder)
	}
	if err != nil {
		return nil, err
	}
	return openRecord(folder, dir, writer)
}

func openRecord(folder, dir string, writer text.Writer) (*record, error) {
	r := &record{dir: dir, writer: writer}
	for _, dir := range []string{folder, dir} {
		if err := os.Mkdir(dir, 0o777); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
		if err := r.sync(dir + "/.."); err != nil {
			return nil, err
		}
	}
	return r, r.read()
}

// fate is that of a payment which is made.
func (r *record) fate() Fate {
	evidence := fmt.Sprintf("/v1/batches/%d/items/%v", r.last.Height, r.last.ID)
	return Fate{ID: r.last.ID, State: StateIncluded, Final: true, Expiry: r.last.body.Expiry(), Height: r.last.Height, Evidence: evidence}
}

func (r *record) sync(dir string) error {
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(r.writer.Sync(folder), folder.Close())
}

func (r *record) nextPage() string { return fmt.Sprintf("%s/%d.json", r.dir, r.pages+1) }

// read takes in the new pages. It syncs their names, since their writer may have been killed before it could.
func (r *record) read() error {
	files, err := os.ReadDir(r.dir)
	if err != nil {
		return err
	}
	newest := 0
	for _, file := range files {
		if number, err := strconv.Atoi(strings.TrimSuffix(file.Name(), ".json")); err == nil && filepath.Ext(file.Name()) == ".json" {
			newest = max(newest, number)
		}
	}
	for ; r.pages < newest; r.pages++ {
		written, err := os.ReadFile(r.nextPage())
		if err == nil {
			err = r.apply(written)
		}
		if err != nil {
			return fmt.Errorf("its record can't be read at %s: %w", r.nextPage(), err)
		}
	}
	return r.sync(r.dir)
}

func (r *record) apply(written []byte) error {
	var p page
	if err := json.Unmarshal(written, &p); err != nil {
		return err
	}
	if p.Format != recordFormat || len(p.Issues) == 0 {
		return fmt.Errorf("it has format %d and %d issues, and this client reads format %d", p.Format, len(p.Issues), recordFormat)
	}
	for _, next := range p.Issues {
		encoded, err := hex.DecodeString(next.Item)
		if err == nil {
			next.body, err = item.Parse(encoded)
		}
		switch {
		case next.Line != 1:
			return fmt.Errorf("it has a line %d, and only Python's pay_all makes payments of several lines", next.Line)
		case err != nil || next.body.ID() != next.ID:
			return fmt.Errorf("item %v is damaged", next.ID)
		case !next.mayFollow(r.last):
			return fmt.Errorf("item %v can't be %q after item %v was %q", next.ID, next.State, r.last.ID, r.last.State)
		}
		r.last = next
	}
	return nil
}

func (i issue) mayFollow(last issue) bool {
	if i.State == stateIssued {
		return last.State == "" || last.State == StateNever
	}
	return (i.State == StateIncluded || i.State == StateNever) && last.State == stateIssued && i.ID == last.ID
}

// add writes the next page, unless another process has. Either way the record is then up to date, and on the disk.
func (r *record) add(i issue) error {
	written, _ := json.Marshal(page{recordFormat, []issue{i}}) // it has only numbers and strings
	if err := r.writer.Create(r.nextPage(), append(written, '\n'), 0o666); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return r.read()
}
