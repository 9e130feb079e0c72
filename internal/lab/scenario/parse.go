package scenario

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/tidewater-chain/tidewater/internal/text"
)

// ReadFile reads a scenario file and works out its plan.
func ReadFile(path string) (*Plan, error) {
	source, err := text.ReadFile(path)
	if err != nil {
		return nil, err
	}
	plan, err := Parse(source)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return plan, nil
}

// Parse checks the text of a scenario file and works out its plan. An error names
// the line at fault.
func Parse(source []byte) (*Plan, error) {
	s, err := decode(source)
	if err != nil {
		return nil, explainDecodeError(source, err)
	}
	c := &checker{lines: keyLines(source)}
	c.fillDefaults(&s)
	c.checkScenario(&s)
	if c.err != nil {
		return nil, c.err
	}
	plan := newPlan(s, c)
	if c.err != nil {
		return nil, c.err
	}
	return plan, nil
}

func decode(source []byte) (Scenario, error) {
	s := Scenario{Source: source}
	err := toml.NewDecoder(bytes.NewReader(source)).DisallowUnknownFields().Decode(&s)
	return s, err
}

func explainDecodeError(source []byte, err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := unknown.Errors[0]
		line, _ := first.Position()
		return fmt.Errorf("line %d: unknown key %s", line, strings.Join(first.Key(), "."))
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		return fmt.Errorf("line %d: %s", line, strings.TrimPrefix(bad.Error(), "toml: "))
	}
	// The library gives no position for some errors, such as a number where a
	// duration belongs. The line is the last of the shortest beginning that has it.
	line, length := 0, 0
	for text := range bytes.Lines(source) {
		line, length = line+1, length+len(text)
		if _, early := decode(source[:length]); early != nil && early.Error() == err.Error() {
			break
		}
	}
	return fmt.Errorf("line %d: %w", line, err)
}

// keyLines maps each table and key of a well-formed file, such as "load[1]" and
// "load[1].until", to its line.
func keyLines(source []byte) map[string]int {
	lines := map[string]int{}
	seen := map[string]int{}
	var parser unstable.Parser
	parser.Reset(source)
	for prefix := ""; parser.NextExpression(); {
		expression := parser.Expression()
		var parts []string
		line := 0
		for key := expression.Key(); key.Next(); {
			parts = append(parts, string(key.Node().Data))
			line = parser.Shape(key.Node().Raw).Start.Line
		}
		name := strings.Join(parts, ".")
		switch expression.Kind {
		case unstable.KeyValue:
			lines[prefix+name] = line
			continue
		case unstable.ArrayTable:
			seen[name]++
			name = tableKey(name, seen[name]-1)
		}
		lines[name], prefix = line, name+"."
	}
	return lines
}

func tableKey(name string, index int) string { return fmt.Sprintf("%s[%d]", name, index) }

// checker keeps the first thing found wrong with a file.
type checker struct {
	lines map[string]int
	err   error
}

// require records an error at key's line unless ok. A key that is missing from the
// file is blamed on the table that should have held it.
func (c *checker) require(ok bool, key, format string, args ...any) {
	if ok || c.err != nil {
		return
	}
	line, at := c.lines[key], key
	for line == 0 && strings.ContainsAny(at, ".[") {
		at = at[:strings.LastIndexAny(at, ".[")]
		line = c.lines[at]
	}
	c.err = fmt.Errorf("line %d: %s %s", max(line, 1), key, fmt.Sprintf(format, args...))
}

func (c *checker) has(key string) bool { return c.lines[key] != 0 }

// within requires least <= value <= most, which NaN is not.
func within[T ~int | ~int64 | ~float64](c *checker, key string, value, least, most T) {
	c.require(value >= least && value <= most, key, "is %v, but must be from %v to %v", value, least, most)
}

func oneOf[T ~string](c *checker, key string, value T, choices []T) {
	c.require(slices.Contains(choices, value), key, "is %q, but must be one of %v", value, choices)
}
