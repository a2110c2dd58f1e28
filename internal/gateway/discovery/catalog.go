// Package discovery tells clients which sites exist, so that they can fail over and find their nearest one.
package discovery

import (
	"bytes"
	"compress/gzip"
	"hash/crc32"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/bivane/fabric/client/protocol"
)

// The addresses of one access network share a prefix of about this many bits.
const ipv4NetworkBits, ipv6NetworkBits = 24, 48

// Catalog holds the site lists of a node. It is safe for concurrent use. A nil Catalog lists no site.
type Catalog struct {
	nearbySites   atomic.Pointer[[]*protocol.Site]
	encodeSiteMap atomic.Pointer[func() []byte]
	isProvisional atomic.Bool
}

// SetProvisional sets Hello.has_provisional_sites.
func (c *Catalog) SetProvisional(isProvisional bool) { c.isProvisional.Store(isProvisional) }

// SetNearbySites publishes the local site and then the nearest others. Until then, requests for sites are refused.
func (c *Catalog) SetNearbySites(sites []*protocol.Site) { c.nearbySites.Store(&sites) }

// SetKnownSites publishes the site map. It is compressed when a client first asks for it.
func (c *Catalog) SetKnownSites(sites []*protocol.Site) {
	c.encodeSiteMap.Store(new(sync.OnceValue(func() []byte {
		// None of these calls fails on a buffer.
		var compressed bytes.Buffer
		encoded, _ := (&protocol.SiteMap{Sites: sites}).MarshalVT()
		writer := gzip.NewWriter(&compressed)
		_, _ = writer.Write(encoded)
		_ = writer.Close()
		return compressed.Bytes()
	})))
}

// GetNearbySites returns the sites of SetNearbySites, which callers do not modify.
func (c *Catalog) GetNearbySites() ([]*protocol.Site, *protocol.Error) {
	if c == nil {
		return nil, nil
	}
	if sites := c.nearbySites.Load(); sites != nil {
		return *sites, nil
	}
	return nil, protocol.NewError(protocol.CodeUnavailable, "the node does not know the other sites yet")
}

// FillHello adds what the query of handshake asks for.
func (c *Catalog) FillHello(hello *protocol.Hello, handshake *http.Request) (failure *protocol.Error) {
	query := handshake.URL.Query()
	if c == nil || query.Get("sites") == "0" {
		return nil
	}
	if encodeSiteMap := c.encodeSiteMap.Load(); encodeSiteMap != nil && query.Get("map") == "1" {
		hello.SiteMap = (*encodeSiteMap)()
	}
	if c.isProvisional.Load() {
		hello.HasProvisionalSites = new(true)
	}
	hello.NetworkId = new(computeNetworkID(handshake))
	hello.Sites, failure = c.GetNearbySites()
	return failure
}

// computeNetworkID trusts X-Forwarded-For, because the result goes only to the client that could have forged it.
func computeNetworkID(handshake *http.Request) uint32 {
	forwarded, _, _ := strings.Cut(handshake.Header.Get("X-Forwarded-For"), ",")
	address, err := netip.ParseAddr(strings.TrimSpace(forwarded))
	if err != nil {
		remote, _ := netip.ParseAddrPort(handshake.RemoteAddr)
		address = remote.Addr()
	}
	prefixBits := ipv6NetworkBits
	if address = address.Unmap(); address.Is4() {
		prefixBits = ipv4NetworkBits
	}
	return crc32.ChecksumIEEE(netip.PrefixFrom(address, prefixBits).Masked().Addr().AsSlice())
}
