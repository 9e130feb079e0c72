package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-chain/tidewater/internal/lab/fixture"
)

func TestAGatewaysSettingsMeanTheSameInEachPlace(t *testing.T) {
	t.Chdir(t.TempDir())
	writeFile(t, "token", "sesame\r\n")
	writeFile(t, "node.toml", `trusted_proxy = ["10.0.0.0/8", "::1"]
customer_header = "X-Customer"
quota = 20
customer_quota = {alice = 100, bob = 0.5}
upload_timeout = "1m"
max_connections = 99
token_file = "token"
`)
	for place, args := range map[string]string{
		"flags":       "--trusted-proxy 10.0.0.0/8 --trusted-proxy ::1 --customer-header X-Customer --quota 20 --customer-quota alice=100 --customer-quota bob=0.5 --upload-timeout 1m --max-connections 99 --token-file token",
		"file":        "--config node.toml",
		"environment": "--config node.toml",
	} {
		t.Run(place, func(t *testing.T) {
			if place == "environment" {
				t.Setenv("TIDEWATER_TRUSTED_PROXY", "10.0.0.0/8, ::1")
				t.Setenv("TIDEWATER_CUSTOMER_QUOTA", "alice=100,bob=0.5")
			}
			c := fixture.Must(newParser(t.Context()).Parse(strings.Fields("relay " + args))).Selected().Target.Addr().Interface().(*relayCmd)
			g := fixture.Must(c.gateway())
			err := c.addTo(&g)
			got := fmt.Sprintln(g, fixture.Must(c.limits()), fixture.Must(c.token()), err)
			if want := "{[10.0.0.0/8 ::1/128] X-Customer 20 map[alice:100 bob:0.5]} {99 0 0 1m0s 0s} sesame <nil>\n"; got != want {
				t.Errorf("got %q, want %q", got, want)
			}
		})
	}
}

func TestAWrongSettingForClientsStopsTheNodeWithItsName(t *testing.T) {
	t.Chdir(t.TempDir())
	mustExecute(t, "genesis", "--relays", "1")
	writeFile(t, "empty", "\n")
	for flag, value := range map[string]string{
		"--trusted-proxy": "proxy.example", "--customer-header": "X-Customer", "--customer-quota": "alice=1",
		"--quota": "0.01", "--upload-timeout": "5ms", "--token-file": "empty",
	} {
		_, err := execute(t, "relay", "--config", "relay0.toml", flag, value)
		if failure, _ := errors.AsType[exitError](err); failure.status != usageStatus || !strings.HasPrefix(err.Error(), flag) {
			t.Errorf("%s %s: got %v", flag, value, err)
		}
	}
}

func TestANodeThatIsStuckEndsAllTheSame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), time.Hour)
		defer stop()
		began := time.Now()
		err := stopWithin(ctx, time.Second, func() error { <-t.Context().Done(); return nil })
		if took := time.Since(began); err == nil || took != time.Hour+time.Second {
			t.Errorf("after %v: %v", took, err)
		}
	})
}
