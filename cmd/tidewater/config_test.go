package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func parseSettings(t *testing.T, settings string) (builderCmd, error) {
	t.Helper()
	config := filepath.Join(t.TempDir(), "node.toml")
	writeFile(t, config, settings)
	parser := newParser(t.Context())
	_, err := parser.Parse([]string{"builder", "--config", config})
	got := parser.Model.Target.Interface().(cli).Builder
	got.Config = ""
	return got, err
}

func TestNoErrorInTheSettingsQuotesTheToken(t *testing.T) {
	const secret = "881234567890123456"
	for _, value := range []string{secret, secret + "7890", secret + ".5e999", `["` + secret + `"]`, `{ a = "` + secret + `" }`, `"` + secret} {
		if _, err := parseSettings(t, "pprof = true\ntoken = "+value); err == nil || !strings.Contains(err.Error(), "token") || strings.Contains(err.Error(), secret[:8]) {
			t.Errorf("token = %s: got %v, want an error that names only the setting", value, err)
		}
	}
}

// Half a batch would be 0, which keeps them all.
func TestAFractionIsNoWholeNumberInTheSettings(t *testing.T) {
	if got, err := parseSettings(t, "keep_batches = 0.5"); err == nil {
		t.Errorf("it keeps %d", got.KeepBatches)
	}
	if got, err := parseSettings(t, "keep_batches = 2e3"); err != nil || got.KeepBatches != 2000 {
		t.Errorf("it keeps %d: %v", got.KeepBatches, err)
	}
}

func TestEveryFlagAndVariableThatIsGivenAndEmptyIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	tried, parser := 0, newParser(t.Context())
	for _, command := range parser.Model.Leaves(false) {
		words := strings.Fields(command.Path())
		for _, flag := range command.Flags {
			forms := [][]string{{"--" + flag.Name + "="}}
			if !flag.IsBool() {
				forms = append(forms, []string{"--" + flag.Name, ""})
			}
			for _, form := range forms {
				if _, err := parser.Parse(slices.Concat(words, form)); !strings.Contains(fmt.Sprint(err), "--"+flag.Name+": it is empty") {
					t.Errorf("%s %q: %v", words, form, err)
				}
				tried++
			}
			if !runsNode(words) {
				continue
			}
			t.Setenv(flag.Envs[0], "")
			if _, err := parser.Parse(words); !strings.Contains(fmt.Sprint(err), flag.Envs[0]+" is empty") {
				t.Errorf("%s with an empty %s: %v", words, flag.Envs[0], err)
			}
			if _, err := parser.Parse([]string{"version"}); err != nil {
				t.Errorf("a command that does not read %s: %v", flag.Envs[0], err)
			}
			_ = os.Unsetenv(flag.Envs[0])
		}
	}
	if tried < 400 {
		t.Errorf("only %d were tried", tried)
	}
	t.Setenv("TIDEWATER_GENESIS", "")
	if _, err := execute(t, "prove"); !strings.Contains(fmt.Sprint(err), "TIDEWATER_GENESIS is empty") {
		t.Errorf("prove: %v", err)
	}
	if _, err := parser.Parse([]string{"prove", "--genesis", "genesis.json"}); err != nil {
		t.Errorf("a flag beats its variable: %v", err)
	}
}
