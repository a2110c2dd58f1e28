package discovery_test

import (
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/gateway/discovery"
)

func TestNodeWithoutSiteListRefusesOnlyClientsThatNeedIt(t *testing.T) {
	var catalog discovery.Catalog
	require.True(t, catalog.FillHello(&protocol.Hello{}, httptest.NewRequest("", "/v1/ws", nil)).GetRetryable())
	require.Nil(t, catalog.FillHello(&protocol.Hello{}, httptest.NewRequest("", "/v1/ws?sites=0", nil)))
}

func TestNetworkIDIdentifiesPrefixOfClientAddress(t *testing.T) {
	var catalog discovery.Catalog
	catalog.SetNearbySites(nil)
	getNetworkID := func(remoteAddress, forwardedFor string) uint32 {
		hello, request := &protocol.Hello{}, httptest.NewRequest("", "/v1/ws", nil)
		request.RemoteAddr = remoteAddress
		request.Header.Set("X-Forwarded-For", forwardedFor)
		require.Nil(t, catalog.FillHello(hello, request))
		return hello.GetNetworkId()
	}
	direct := getNetworkID("192.0.2.1:1000", "")
	require.Equal(t, direct, getNetworkID("[::ffff:192.0.2.9]:2000", "malformed"))
	require.Equal(t, direct, getNetworkID("10.0.0.1:1000", "192.0.2.7, 10.0.0.2"))
	require.NotEqual(t, direct, getNetworkID("198.51.100.1:1000", ""))
	require.Equal(t, getNetworkID("[2001:db8:1:2::1]:1", ""), getNetworkID("[2001:db8:1:3::2]:1", ""))
	require.NotEqual(t, getNetworkID("[2001:db8:1::1]:1", ""), getNetworkID("[2001:db8:2::1]:1", ""))
}
