package main

import (
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

func TestEverySettingRefusesWhatAShellWouldHaveDealtWith(t *testing.T) {
	t.Chdir(t.TempDir())
	tried := 0
	for _, command := range newParser(t.Context()).Model.Children {
		for _, flag := range command.Flags {
			kind := flag.Target.Type()
			if kind.Kind() == reflect.Slice {
				kind = kind.Elem()
			}
			if !runsNode([]string{command.Name}) || kind.Kind() != reflect.String || flag.Name == "config" {
				continue
			}
			values := []string{`"a:1"`, `'a:1'`, "“a:1”", "${HOST}:1", "$(HOST)", "$HOME", "a:1 # mine", "\ufeffa:1", "a\r:1"}
			if isPath(flag) {
				values = append(values, "~/data", "/home/$USER/data", "data\r", "data ", "unix:///run/a", "%h/data")
			}
			for _, value := range values {
				t.Setenv(flag.Envs[0], value)
				if _, err := newParser(t.Context()).Parse([]string{command.Name}); err == nil || !strings.Contains(err.Error(), "--"+flag.Name) {
					t.Errorf("%s with %s=%q: %v", command.Name, flag.Envs[0], value, err)
				} else if flag.Name == "token" && strings.Contains(err.Error(), "a:1") {
					t.Errorf("the token is quoted: %v", err)
				}
				tried++
			}
			_ = os.Unsetenv(flag.Envs[0])
		}
	}
	if tried < 400 {
		t.Errorf("only %d were tried", tried)
	}
}

func TestSettingsThatCannotBeMeantAreNamed(t *testing.T) {
	t.Chdir(t.TempDir())
	mustExecute(t, "genesis", "--relays", "1")
	writeFile(t, "quoted", "\"secret\"\n")
	for _, setting := range []string{
		`dir = ""`, `dir = 5`, `dir = ["a"]`, `dir = "genesis.json"`, `keep_batches = "0100"`, `give_up_on = "00"`, `cores = 500`,
		`uplink_mbit = inf`, `uplink_mbit = 25e6`, `listen = "127.0.0.1:7400"`, `join = "a:1 b:2"`, `join = ["ftp://a"]`, `join = "a:1,,b:2"`,
		`allow_origin = ["https://a.example:443"]`, `trusted_proxy = ["0.0.0.0"]`, `redirect = ["builder1=127.0.0.1:1"]`, `token_file = "quoted"`,
		`prover_socket = "127.0.0.1:9000"`, `app_socket = "/` + strings.Repeat("a", 110) + `"`,
	} {
		writeFile(t, "node.toml", "key = \"builder0.key\"\n"+setting)
		name, _, _ := strings.Cut(strings.ReplaceAll(setting, "_", "-"), " ")
		if _, err := execute(t, "builder", "--config", "node.toml"); err == nil || !strings.Contains(err.Error(), "--"+name) {
			t.Errorf("%s: %v", setting, err)
		}
	}
}

func TestOddSettingsThatAreMeantAreTaken(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.Mkdir("~", 0o755); err != nil {
		t.Fatal(err)
	}
	got, err := parseSettings(t, `dir = "./~"
key = "My Keys/o'brien $5.key"
token = "a$B#c~\n"
keep_batches = "0"
join = "http://me:$A' ;b@a:1, b:2"`)
	if err != nil || got.Dir != "./~" || len(got.Join) != 2 || got.Join[1] != "b:2" {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAMisspeltVariableIsPointedOut(t *testing.T) {
	for _, name := range []string{"TIDEWATER_DATA_DIR", "TIDEWATER_KEEP_BATCHES", "TIDEWATER_SERVICE_HOST", "TIDEWATER_PORT_7400_TCP"} {
		t.Setenv(name, "1")
	}
	got := slices.DeleteFunc(unreadVariables(newParser(t.Context()).Model), func(name string) bool { return os.Getenv(name) != "1" })
	if !slices.Equal(got, []string{"TIDEWATER_DATA_DIR"}) {
		t.Errorf("got %q", got)
	}
}

func TestEachSettingOfANodeHasAVariable(t *testing.T) {
	for _, name := range []string{"relay", "builder", "follow"} {
		for _, flag := range fixture.Must(newParser(t.Context()).Parse([]string{name})).Selected().Flags {
			if len(flag.Envs) == 0 {
				t.Errorf("%s --%s has none", name, flag.Name)
			}
		}
	}
}
