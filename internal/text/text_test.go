package text

import (
	"bufio"
	"errors"
	"io"
	"strings"
	"testing"
)

// waiting is a writer that sends no more until it has an answer.
type waiting struct{ t *testing.T }

func (w waiting) Read([]byte) (int, error) {
	w.t.Error("it waits for more than the line")
	return 0, errors.New("no more")
}

func TestAShortFirstLineComesAtOnce(t *testing.T) {
	for _, line := range []string{"\n", "x\n", "\r\n"} {
		if got, err := bufio.NewReader(Reader(io.MultiReader(strings.NewReader(line), waiting{t}))).ReadString('\n'); got != line {
			t.Errorf("%q came as %q: %v", line, got, err)
		}
	}
}
