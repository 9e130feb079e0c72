package docs

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

// marks finds a bug's number in each kind of file that can have an expected failure.
var marks = map[string]*regexp.Regexp{
	"*_test.go": regexp.MustCompile(`knownbug\.Expect\([\w.]+, (\d+),`),
	"*.toml":    regexp.MustCompile(`(?m)^known_bug = \{ number = (\d+)`),
	"test_*.py": regexp.MustCompile(`xfail\(reason="bug (\d+)"`),
	"run":       regexp.MustCompile(`(?:--known-bug|expect_bug) (\d+)`),
	"known.py":  regexp.MustCompile(`(?m)(?:^    "[\w-]+": \{|\}, )(\d+): \{`),
}

// markedBugs returns a file that marks each.
func markedBugs(t *testing.T) map[string]string {
	marked := map[string]string{}
	err := filepath.WalkDir("..", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() == "node_modules" || entry.Name() == ".git" && entry.IsDir() {
			return cmp.Or(err, fs.SkipDir)
		}
		for pattern, mark := range marks {
			if matched, _ := filepath.Match(pattern, entry.Name()); matched {
				text, err := os.ReadFile(path)
				if err != nil {
					return err
				}
				for _, found := range mark.FindAllStringSubmatch(string(text), -1) {
					marked[found[1]] = path
				}
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return marked
}

var bugRow = regexp.MustCompile(`(?m)^\| \[(\d+)\]\(.*?\) \|`)

// listedBugs returns the numbers that begin the rows of a page, or of its section under a heading.
func listedBugs(page, heading string) (bugs []string) {
	text := string(fixture.Must(os.ReadFile(page)))
	if heading != "" {
		_, text, _ = strings.Cut(text, heading+"\n")
		text, _, _ = strings.Cut(text, "\n#")
	}
	for _, row := range bugRow.FindAllStringSubmatch(text, -1) {
		bugs = append(bugs, row[1])
	}
	return bugs
}

func TestTheKnownIssuesAreTheBugsThatAreExpectedToFail(t *testing.T) {
	unlisted := markedBugs(t)
	for _, bug := range append(listedBugs("known-issues.md", ""), listedBugs("guarantees.md", "Cases at the edges")...) {
		if _, marked := unlisted[bug]; !marked {
			t.Errorf("bug %s has no expected failure", bug)
		}
		delete(unlisted, bug)
	}
	for bug, path := range unlisted {
		t.Errorf("%s expects bug %s, which is not among the known issues", path, bug)
	}
}

func TestTheReadmeListsEveryLossAndWrongAnswer(t *testing.T) {
	if got, want := listedBugs("../README.md", "Known issues"), listedBugs("known-issues.md", "Lost data and wrong answers"); !slices.Equal(got, want) {
		t.Errorf("the README lists %v, want %v", got, want)
	}
}
