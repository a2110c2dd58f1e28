package client

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
)

func TestReturnFromADistantSiteStartsSooner(t *testing.T) {
	const interval = 8 * time.Hour
	for siteIndex, isSoon := range map[int]bool{1: false, 3: false, 4: true} {
		c := &Client{config: Config{ReturnInterval: interval}, failover: failover{hasFailed: true}}
		c.ctx, c.cancel = context.WithCancel(t.Context())
		for index := range 5 {
			c.sites = append(c.sites, Site{Name: fmt.Sprint(index)})
		}
		c.connection = &connection{hello: &protocol.Hello{Site: fmt.Sprint(siteIndex)}}
		c.seekNearerSite()
		require.Equal(t, isSoon, c.race.delay < interval/8, "site %d", siteIndex)
	}
}
