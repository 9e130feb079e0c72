package test

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// The guide's ports are from guidePort up, and the test moves them to free ones.
const guidePort, guidePorts = 7400, 20

// rehearsal returns the commands of the guide's section on the roster, as one script.
func rehearsal(t *testing.T, firstPort int) string {
	guide, err := os.ReadFile("../docs/operations.md")
	check(t, err)
	_, section, _ := strings.Cut(string(guide), "\n## Changing the roster\n")
	section, _, _ = strings.Cut(section, "\n## ")
	var script string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		script += block[1]
	}
	return regexp.MustCompile(`\b74[01]\d\b`).ReplaceAllStringFunc(script, func(port string) string {
		n, _ := strconv.Atoi(port)
		return fmt.Sprint(firstPort + n - guidePort)
	})
}
