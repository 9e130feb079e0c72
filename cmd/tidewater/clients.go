package main

import (
	"fmt"
	"net/netip"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/tidewater-chain/tidewater/internal/world/api"
)

// clientFlags say who a node's clients are, and what they may hold.
type clientFlags struct {
	// TrustedProxy took a modest customer from a third of its items accepted to all, beside a spammer behind one nginx. It is off since
	// anybody can write the header, and only the operator knows the proxy. Set it behind any proxy. See journal/proxies-and-customers.md.
	TrustedProxy []string `env:"TIDEWATER_TRUSTED_PROXY" placeholder:"CIDR" help:"The addresses or networks of proxies, whose X-Forwarded-For then says who a client is."`
	// CustomerHeader keeps a customer with many addresses to one share; that gain was not measured. It is off since it needs
	// a proxy that knows its customers. Set it if yours does. See journal/proxies-and-customers.md.
	CustomerHeader string `env:"TIDEWATER_CUSTOMER_HEADER" placeholder:"NAME" help:"A header in which a trusted proxy names the customer. The proxy must overwrite any that the client sent."`

	MaxConnections uint32        `env:"TIDEWATER_MAX_CONNECTIONS" placeholder:"N" help:"Clients' connections: 2048, or at a relay 512 for each core if those are more, or 24576 at a follower. The limit on open files may lower it."`
	UploadTimeout  time.Duration `env:"TIDEWATER_UPLOAD_TIMEOUT" placeholder:"DURATION" help:"How long a request may take to arrive (10s). Raise it for clients on slow lines."`
	IdleTimeout    time.Duration `env:"TIDEWATER_IDLE_TIMEOUT" placeholder:"DURATION" help:"How long a client's idle connection is kept (2m). Keep it above a balancer's own."`
}

func (f *clientFlags) limits() (api.Limits, error) {
	for name, timeout := range map[string]time.Duration{"--upload-timeout": f.UploadTimeout, "--idle-timeout": f.IdleTimeout} {
		if timeout != 0 && timeout < time.Second {
			return api.Limits{}, fmt.Errorf(`%s: %v, want at least a second, with its unit, such as "30s"`, name, timeout)
		}
	}
	return api.Limits{Connections: int(f.MaxConnections), UploadTimeout: f.UploadTimeout, IdleTimeout: f.IdleTimeout}, nil
}

func (f *clientFlags) gateway() (api.Gateway, error) {
	g := api.Gateway{CustomerHeader: f.CustomerHeader}
	for _, proxy := range f.TrustedProxy {
		proxy = strings.TrimSpace(proxy)
		network, err := netip.ParsePrefix(proxy)
		if address, notOne := netip.ParseAddr(proxy); notOne == nil {
			network, err = address.Unmap().Prefix(address.Unmap().BitLen())
		}
		if err != nil {
			return g, fmt.Errorf("--trusted-proxy: %q is not an IP address, or a network such as 10.0.0.0/8", proxy)
		}
		if network.IsSingleIP() && network.Addr().IsUnspecified() {
			return g, fmt.Errorf("--trusted-proxy: no connection comes from %s; give the proxy's own address", proxy)
		}
		g.Proxies = append(g.Proxies, network)
	}
	switch {
	case g.CustomerHeader == "":
	case !httpguts.ValidHeaderFieldName(g.CustomerHeader):
		return g, fmt.Errorf("--customer-header: %q is not a header's name, such as X-Customer", g.CustomerHeader)
	case g.Proxies == nil:
		return g, fmt.Errorf("--customer-header: %s is read only from a --trusted-proxy, and there is none", g.CustomerHeader)
	}
	return g, nil
}

// quotaFlags are a relay's.
type quotaFlags struct {
	// Quota holds a client to what it has paid for, and gains no speed. It is off since a relay shares its room fairly without
	// one, and a quota refuses items for which there is room. Set it if you sell access. See journal/proxies-and-customers.md.
	Quota         float64            `env:"TIDEWATER_QUOTA" placeholder:"N" help:"The items a second that each customer, or other address, may send to this relay. There is no limit by default."`
	CustomerQuota map[string]float64 `env:"TIDEWATER_CUSTOMER_QUOTA" mapsep:"," placeholder:"NAME=N" help:"Another quota for some customers, or 0 for no limit."`
}

func (f *quotaFlags) addTo(g *api.Gateway) error {
	g.Quota, g.Quotas = f.Quota, f.CustomerQuota
	for name, quota := range g.Quotas {
		if g.CustomerHeader == "" || name == "" || name != strings.TrimSpace(name) {
			return fmt.Errorf("--customer-quota: no request can be from %q; want a name as --customer-header gives it", name)
		}
		if err := checkQuota("--customer-quota "+name, quota); err != nil {
			return err
		}
	}
	return checkQuota("--quota", g.Quota)
}

func checkQuota(setting string, quota float64) error {
	if least := 1 / api.QuotaWindow.Seconds(); quota != 0 && !(quota >= least && quota <= 1e8) {
		return fmt.Errorf("%s: %v, want %v to 1e8 items a second, or 0 for no limit", setting, quota, least)
	}
	return nil
}
