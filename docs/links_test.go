package docs

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var (
	codeBlock   = regexp.MustCompile("(?ms)^```.*?^```")
	localLink   = regexp.MustCompile(`\]\(([^():\s]+)\)`)
	anchor      = regexp.MustCompile(`(?m)^#+ (.+)$|<a id="([^"]+)">`)
	punctuation = regexp.MustCompile(`[^\pL\d _-]`)
)

// pages returns the prose of every Markdown file in the repository, by its path.
func pages(t *testing.T) map[string]string {
	t.Helper()
	all := map[string]string{}
	err := filepath.WalkDir("..", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() && (entry.Name() == "node_modules" || entry.Name() == ".git") {
			return cmp.Or(err, fs.SkipDir)
		}
		if filepath.Ext(path) != ".md" {
			return nil
		}
		text, err := os.ReadFile(path)
		all[path] = codeBlock.ReplaceAllString(string(text), "")
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return all
}

// hasAnchor names headings as GitHub does.
func hasAnchor(page, name string) bool {
	for _, found := range anchor.FindAllStringSubmatch(page, -1) {
		if found[2] == name || strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(found[1]), ""), " ", "-") == name {
			return true
		}
	}
	return false
}

func TestEveryLinkFromOrToTheManualLeadsSomewhere(t *testing.T) {
	manual := func(path string) bool { return filepath.Dir(path) == ".." || under(path, "../docs") }
	all := pages(t)
	for path, page := range all {
		for _, link := range localLink.FindAllStringSubmatch(page, -1) {
			file, name, _ := strings.Cut(link[1], "#")
			target := filepath.Join(filepath.Dir(path), cmp.Or(file, filepath.Base(path)))
			if !manual(path) && !manual(target) {
				continue
			}
			if _, err := os.Stat(target); err != nil || name != "" && !hasAnchor(all[target], name) {
				t.Errorf("%s links to %s, which does not exist", path, link[1])
			}
		}
	}
}
