package main

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"github.com/pelletier/go-toml/v2"

	"github.com/tidewater-chain/tidewater/internal/text"
)

// configFile is the --config flag. Each key of the file is a flag of the
// command, with underscores for dashes. A flag beats the environment, which
// beats the file.
type configFile string

var errTokenNoString = errors.New("token: want one string, in quotes")

// BeforeResolve is called by kong when the flag is set.
func (configFile) BeforeResolve(k *kong.Context, at *kong.Path) error {
	path := string(k.FlagValue(at.Flag).(configFile))
	// kong calls this for every command when the variable is set.
	if path == "" || k.Selected() == nil || !slices.Contains(k.Selected().Flags, at.Flag) {
		return nil
	}
	data, err := text.ReadFile(path)
	if err != nil {
		return fmt.Errorf("config: %w", err)
	}
	var settings map[string]any
	if err := toml.Unmarshal(data, &settings); err != nil {
		if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, _ := bad.Position()
			if name, _, _ := strings.Cut(strings.Split(string(data), "\n")[line-1], "="); strings.Trim(name, " \t\"'") == "token" {
				err = errTokenNoString // the parser's would quote it
			}
			return fmt.Errorf("%s:%d: %w", path, line, err)
		}
		return fmt.Errorf("%s: %w", path, err)
	}
	known := settingNames(k.Selected().Flags, at.Flag)
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		if !slices.Contains(known, name) {
			return fmt.Errorf("%s: unknown setting %q; the settings are %s", path, name, strings.Join(known, ", "))
		}
	}
	if _, isString := settings["token"].(string); !isString && settings["token"] != nil {
		return fmt.Errorf("%s: %w", path, errTokenNoString)
	}
	k.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		if slices.ContainsFunc(flag.Envs, func(name string) bool { return os.Getenv(name) != "" }) {
			return nil, nil
		}
		value := settings[settingName(flag)]
		if number, isFloat := value.(float64); isFloat && number != math.Trunc(number) && !flag.Target.CanFloat() {
			return nil, fmt.Errorf("%s has %v, and this takes no fraction", path, number)
		}
		if _, isText := value.(string); value != nil && !isText && flag.Target.Kind() == reflect.String {
			return nil, fmt.Errorf("%s has %v, and this takes one string, in quotes", path, value)
		}
		return value, nil
	}))
	return nil
}

func settingName(flag *kong.Flag) string { return strings.ReplaceAll(flag.Name, "-", "_") }

func settingNames(flags []*kong.Flag, except *kong.Flag) []string {
	var names []string
	for _, flag := range flags {
		if flag != except {
			names = append(names, settingName(flag))
		}
	}
	return names
}
