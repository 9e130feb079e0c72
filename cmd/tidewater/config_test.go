package main

import (
	"path/filepath"
	"reflect"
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

func TestAnEmptyVariableCountsAsUnset(t *testing.T) {
	want, err := parseSettings(t, "cores = 3")
	if err != nil {
		t.Fatal(err)
	}
	for _, command := range newParser(t.Context()).Model.Children {
		for _, flag := range command.Flags {
			for _, name := range flag.Envs {
				t.Setenv(name, "")
			}
		}
	}
	if got, err := parseSettings(t, "cores = 3"); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
}
