package docs

import (
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/tidewater-chain/tidewater/"

// protocol is the folders of pure code.
var protocol = []string{"internal/machine", "internal/mempool", "internal/finality", "internal/boundary", "internal/core"}

// under reports whether a package is in one of some folders.
func under(path string, folders ...string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool { return strings.HasPrefix(path+"/", folder+"/") })
}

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

// The page names a place as `folder/file.go`, and may go on with a colon and that file's functions.
func TestTheArchitectureNamesFilesAndFunctionsThatExist(t *testing.T) {
	page, err := os.ReadFile("../ARCHITECTURE.md")
	if err != nil {
		t.Fatal(err)
	}
	places := regexp.MustCompile("`([\\w/]+\\.go)`(?:: ((?:`\\w+`(?:, )?)+))?").FindAllStringSubmatch(string(page), -1)
	if len(places) == 0 {
		t.Fatal("ARCHITECTURE.md names no file")
	}
	for _, place := range places {
		source, err := os.ReadFile(filepath.Join("../internal", place[1]))
		if err != nil {
			t.Errorf("ARCHITECTURE.md names a file that does not exist: %v", err)
			continue
		}
		for _, function := range regexp.MustCompile(`\w+`).FindAllString(place[2], -1) {
			if !regexp.MustCompile(`(?m)^func (\(.*?\) )?` + function + `\(`).Match(source) {
				t.Errorf("ARCHITECTURE.md names %s in %s, which has no such function", function, place[1])
			}
		}
	}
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
		if !under(path, protocol...) {
			continue
		}
		for _, other := range imported {
			if under(other, world...) {
				t.Errorf("%s imports %s, and so a seed may not replay it", path, other)
			}
		}
	}
}

// The chain's engine and the store of its chunks do I/O, so they are in the world. They are on finality's side all the same.
func TestTheMempoolAndFinalityMeetOnlyAtTheBoundary(t *testing.T) {
	mempool := func(path string) bool { return under(path, "internal/mempool") }
	finality := func(path string) bool {
		return under(path, "internal/finality", "internal/world/engine", "internal/world/deposit")
	}
	for path, imported := range imports(t) {
		for _, other := range imported {
			if other = strings.TrimPrefix(other, module); mempool(path) && finality(other) || finality(path) && mempool(other) {
				t.Errorf("%s imports %s: go through package boundary", path, other)
			}
		}
	}
}

func TestOneFileOfEachMachineJoinsTheTwoSides(t *testing.T) {
	reach := regexp.MustCompile(`internal/finality|\.finality\b|\.(Follower|Tally)\(\)`)
	files, _ := filepath.Glob("../internal/machine/*/*.go")
	var joining []string
	for _, file := range files {
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		if !strings.HasSuffix(file, "_test.go") && reach.Match(source) {
			joining = append(joining, filepath.Base(file))
		}
	}
	if want := []string{"builder.go", "relay.go"}; !slices.Equal(joining, want) {
		t.Errorf("%v reach into finality, and only %v may: go through mesh.Chain", joining, want)
	}
}

// An embedded struct's fields count, since any method can change them. A part that owns its fields counts as one.
func TestNoStructOfTheProtocolHasOverFortyFields(t *testing.T) {
	all := structs(t)
	for name, s := range all {
		if n := s.fields(all); n > 40 && under(s.path, protocol...) {
			t.Errorf("%s has %d fields: split it into parts that own theirs", name, n)
		}
	}
}

type declared struct {
	*ast.StructType
	path    string   // of its package
	imports []string // of that package
}

// structs returns every struct type but those of tests, by its package's folder and its name.
func structs(t *testing.T) map[string]declared {
	t.Helper()
	all := map[string]declared{}
	for path, imported := range imports(t) {
		p, _ := build.ImportDir(filepath.Join("..", path), 0)
		for _, name := range p.GoFiles {
			file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(p.Dir, name), nil, parser.SkipObjectResolution)
			if err != nil {
				t.Fatal(err)
			}
			for node := range ast.Preorder(file) {
				if spec, ok := node.(*ast.TypeSpec); ok {
					if s, ok := spec.Type.(*ast.StructType); ok {
						all[path+"."+spec.Name.Name] = declared{s, path, imported}
					}
				}
			}
		}
	}
	return all
}

func (s declared) fields(all map[string]declared) (n int) {
	for _, field := range s.Fields.List {
		if embedded, ok := all[s.qualify(field.Type)]; ok && field.Names == nil {
			n += embedded.fields(all)
		} else {
			n += max(1, len(field.Names))
		}
	}
	return n
}

// qualify returns the name by which structs would list the type of a field.
func (s declared) qualify(fieldType ast.Expr) string {
	name, _, _ := strings.Cut(strings.TrimPrefix(types.ExprString(fieldType), "*"), "[")
	for _, other := range s.imports {
		if bare, ok := strings.CutPrefix(name, filepath.Base(other)+"."); ok {
			return strings.TrimPrefix(other, module) + "." + bare
		}
	}
	return s.path + "." + name
}
