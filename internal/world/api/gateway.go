package api

import (
	"crypto/sha256"
	"encoding/binary"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tidewater-chain/tidewater/internal/core/fair"
)

// Gateway says how a node tells its clients apart behind a proxy, and what each may send. The zero value trusts no header, and has no quota.
type Gateway struct {
	// Proxies are believed about X-Forwarded-For and CustomerHeader.
	Proxies []netip.Prefix
	// CustomerHeader, if set, names a request's customer, who then counts as one client from any address.
	CustomerHeader string
	// Quota is the items a second that each customer, or other host, may have a relay check; 0 is no limit.
	Quota float64
	// Quotas has the customers for whom that differs.
	Quotas map[string]float64
}

func (g *Gateway) trusts(address netip.Addr) bool {
	return slices.ContainsFunc(g.Proxies, func(p netip.Prefix) bool { return p.Contains(address) })
}

// clientOf reads a trusted proxy's word on whose request it sends. Each proxy adds to the end of what it
// was given, so the client is the last hop that is no proxy, and all before that is the client's own invention.
func (g *Gateway) clientOf(header http.Header, proxy fair.Source) (from fair.Source, customer string) {
	if names := header.Values(g.CustomerHeader); len(names) > 0 && names[len(names)-1] != "" {
		customer = names[len(names)-1]
		return sourceOfCustomer(customer), customer
	}
	from = proxy
	for _, hop := range slices.Backward(strings.Split(strings.Join(header.Values("X-Forwarded-For"), ","), ",")) {
		address := addressIn(strings.TrimSpace(hop))
		if address.IsValid() {
			from = fair.SourceOf(address.AsSlice())
		}
		if !g.trusts(address) {
			break
		}
	}
	return from, ""
}

// addressIn reads an address with or without a port, or returns the zero value.
func addressIn(text string) netip.Addr {
	address, err := netip.ParseAddr(text)
	if err != nil {
		withPort, _ := netip.ParseAddrPort(text)
		address = withPort.Addr()
	}
	return address.Unmap().WithZone("")
}

// sourceOfCustomer gives each customer a wide network of its own, among IPv6's multicast addresses, from which nobody connects.
func sourceOfCustomer(name string) fair.Source {
	hash, word := sha256.Sum256([]byte(name)), binary.BigEndian.Uint32
	return fair.Source{0, 0xff<<24 | word(hash[:]), word(hash[4:]), word(hash[8:])}
}

// maxAccounts take about 4 MB. Whoever has been away longest starts afresh, as it could from a new address.
const maxAccounts = 1 << 14

// An account is what outlives the connections of a customer or a host.
type account struct {
	standing standing
	quota    quota
}

type accounts struct {
	recent *lru.Cache[fair.Source, *account]
}

func newAccounts() accounts {
	recent, _ := lru.New[fair.Source, *account](maxAccounts) // it fails only for a size of 0
	return accounts{recent}
}

func (a accounts) of(client fair.Source) *account {
	if known, ok := a.recent.Get(client); ok {
		return known
	}
	fresh := new(account)
	if known, ok, _ := a.recent.PeekOrAdd(client, fresh); ok {
		return known
	}
	return fresh
}
