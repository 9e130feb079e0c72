package scenario

import "github.com/pelletier/go-toml/v2"

// A Target is a column of bounds that a run keeps in place of those that follow from its network's shape.
type Target string

// The targets.
const (
	Fast  Target = "fast"  // the rated load within a second
	Large Target = "large" // 100,000 items a second
)

// Targets lists them.
var Targets = []Target{Fast, Large}

// BuilderMachineCores is the size of the machine that each builder has to itself under a Target.
const BuilderMachineCores = 8

// WithTarget returns the plan of the same scenario under a target. Like WithSeed, it changes the file's text.
func (p *Plan) WithTarget(target Target) (*Plan, error) {
	return p.edited(func(file map[string]any) {
		if file["expect"] == nil {
			file["expect"] = map[string]any{}
		}
		file["expect"].(map[string]any)["target"] = target
	})
}

func (p *Plan) edited(edit func(file map[string]any)) (*Plan, error) {
	var file map[string]any
	if err := toml.Unmarshal(p.Source, &file); err != nil {
		return nil, err
	}
	edit(file)
	source, err := toml.Marshal(file)
	if err != nil {
		return nil, err
	}
	return Parse(source)
}
