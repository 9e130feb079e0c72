package docs

import (
	"go/build"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/tidewater-chain/tidewater/"

// layers reads the table in ARCHITECTURE.md, and returns each folder's row, from the top.
func layers(t *testing.T) map[string]int {
	t.Helper()
	document, err := os.ReadFile("../ARCHITECTURE.md")
	if err != nil {
		t.Fatal(err)
	}
	rows := map[string]int{}
	for row, cells := range regexp.MustCompile("(?m)^\\| \\w[^|]*\\| (`[^|]+)\\|").FindAllStringSubmatch(string(document), -1) {
		for name := range strings.SplitSeq(cells[1], ",") {
			rows[strings.Trim(name, "` ")] = row
		}
	}
	return rows
}

// imports returns what each package imports, apart from its tests.
func imports(t *testing.T) map[string][]string {
	t.Helper()
	all := map[string][]string{}
	err := fs.WalkDir(os.DirFS(".."), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		if strings.HasPrefix(entry.Name(), ".") && path != "." {
			return fs.SkipDir
		}
		if p, _ := build.ImportDir(filepath.Join("..", path), 0); len(p.GoFiles) > 0 {
			all[path] = p.Imports
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return all
}

// The lab is a layer above the node, so this is also what keeps faults out of a real one.
func TestImportsPointOnlyDownwards(t *testing.T) {
	rows := layers(t)
	unused := layers(t)
	rowOf := func(path string) int {
		for name := strings.TrimPrefix(path, "internal/"); name != "."; name = filepath.Dir(name) {
			if row, ok := rows[name]; ok {
				delete(unused, name)
				return row
			}
		}
		t.Fatalf("ARCHITECTURE.md gives %s no layer", path)
		return 0
	}
	for path, imported := range imports(t) {
		row := rowOf(path)
		for _, other := range imported {
			if other, ours := strings.CutPrefix(other, module); ours && rowOf(other) < row {
				t.Errorf("%s imports %s, which is in a higher layer", path, other)
			}
		}
	}
	for name := range unused {
		t.Errorf("ARCHITECTURE.md names %s, which does not exist", name)
	}
}

func TestTheProtocolCannotReachTheWorld(t *testing.T) {
	world := []string{"os", "net", "sync", "syscall", "context", "log", "crypto/rand"}
	for path, imported := range imports(t) {
		if !regexp.MustCompile(`^internal/(machine|mempool|finality|boundary|core)(/|$)`).MatchString(path) {
			continue
		}
		for _, other := range imported {
			if slices.ContainsFunc(world, func(w string) bool { return strings.HasPrefix(other+"/", w+"/") }) {
				t.Errorf("%s imports %s, and so a seed may not replay it", path, other)
			}
		}
	}
}
