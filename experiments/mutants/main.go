// Mutants plants one bug at a time, and reports whether the tests catch it. It changes no
// file: each bug is compiled in by an overlay. From the repository's root:
//
//	go run ./experiments/mutants [-pure] [NAME...]
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

func main() {
	pure := flag.Bool("pure", false, "plant only the bugs in formats and state machines, whose tests need no real time")
	flag.Parse()
	var tries errgroup.Group
	tries.SetLimit(max(1, runtime.NumCPU()/coresEach))
	for _, m := range mutants {
		if flag.NArg() > 0 && !slices.Contains(flag.Args(), m.name) || *pure && !m.pure() {
			continue
		}
		tries.Go(func() error {
			began := time.Now()
			test, err := m.try()
			if err != nil {
				fmt.Printf("%-22s %v\n", m.name, err)
				return err
			}
			fmt.Printf("%-22s caught by %s, in %.0f s\n", m.name, test, time.Since(began).Seconds())
			return nil
		})
	}
	if tries.Wait() != nil {
		os.Exit(1)
	}
}

// coresEach keeps a test with real deadlines from failing for want of time, which would pass for a catch.
const coresEach = 4

// A mutant is a bug: one text for another, in a file under internal/.
type mutant struct {
	name, file, right, wrong string
	tests                    string // arguments of "go test"
}

var (
	failure = regexp.MustCompile(`(?m)^--- FAIL: (\S+)`)
	// hang is a catch only for a bug that names its own -timeout, and one quick test. Any other test may just have been starved.
	hang = regexp.MustCompile(`running tests:\s+(\S+)`)
)

func (m mutant) pure() bool {
	layer, _, _ := strings.Cut(m.file, "/")
	return slices.Contains([]string{"format", "core", "boundary", "mempool", "finality", "machine"}, layer)
}

func (m mutant) path() string { return filepath.Join("internal", m.file) }

// plant returns the file's text with the bug in.
func (m mutant) plant() (string, error) {
	source, err := os.ReadFile(m.path())
	if err != nil || !strings.Contains(string(source), m.right) {
		return "", fmt.Errorf("is stale: %s no longer has %q. Make experiments/mutants/mutants.go follow it", m.path(), m.right)
	}
	return strings.ReplaceAll(string(source), m.right, m.wrong), nil
}

// try returns the first test that fails with the bug in.
func (m mutant) try() (test string, _ error) {
	source, err := m.plant()
	if err != nil {
		return "", err
	}
	dir, err := os.MkdirTemp("", "mutant")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	path, err := filepath.Abs(m.path()) // a test that compiles does so in its own folder
	if err != nil {
		return "", err
	}
	planted, overlay := filepath.Join(dir, "planted.go"), filepath.Join(dir, "overlay.json")
	replace, _ := json.Marshal(map[string]any{"Replace": map[string]string{path: planted}}) // it is all strings
	for name, data := range map[string]string{planted: source, overlay: string(replace)} {
		if err := os.WriteFile(name, []byte(data), 0o644); err != nil {
			return "", err
		}
	}
	cmd := exec.Command("go", append([]string{"test", "-vet=off", "-tags=sweeps", "-failfast", "-timeout=30m"}, strings.Fields(m.tests)...)...)
	cmd.Env = append(os.Environ(), "GOFLAGS=-overlay="+overlay+" "+os.Getenv("GOFLAGS")) // so that tests which compile have it too
	out, err := cmd.CombinedOutput()
	switch failed, hung := failure.FindSubmatch(out), hang.FindSubmatch(out); {
	case failed != nil:
		return string(failed[1]), nil
	case hung != nil && strings.Contains(m.tests, "-timeout"):
		return string(hung[1]), nil
	case err != nil:
		return "", fmt.Errorf("failed no test by name:\n%s", out)
	}
	return "", fmt.Errorf("SURVIVED %s", m.tests)
}
