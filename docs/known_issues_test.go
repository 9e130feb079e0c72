package docs

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

// marks finds a bug's number in each kind of file that can have an expected failure.
var marks = map[string]*regexp.Regexp{
	"*_test.go": regexp.MustCompile(`knownbug\.Expect\([\w.]+, (\d+),`),
	"*.toml":    regexp.MustCompile(`(?m)^known_bug = \{ number = (\d+)`),
	"test_*.py": regexp.MustCompile(`xfail\(reason="bug (\d+)"`),
	"run":       regexp.MustCompile(`--known-bug (\d+)`),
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

func TestTheKnownIssuesAreTheBugsThatAreExpectedToFail(t *testing.T) {
	page, err := os.ReadFile("known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	unlisted := markedBugs(t)
	for _, row := range regexp.MustCompile(`(?m)^\| \[(\d+)\]\((.*?)\) \|`).FindAllStringSubmatch(string(page), -1) {
		bug, journal := row[1], row[2]
		if _, marked := unlisted[bug]; !marked {
			t.Errorf("bug %s has no expected failure", bug)
		}
		delete(unlisted, bug)
		if _, err := os.Stat(journal); err != nil {
			t.Errorf("bug %s: %v", bug, err)
		}
	}
	for bug, path := range unlisted {
		t.Errorf("%s expects bug %s, which is not among the known issues", path, bug)
	}
}
