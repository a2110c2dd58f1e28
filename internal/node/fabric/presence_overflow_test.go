package fabric_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/serving/service"
)

func TestPresenceThatSitesAdmitAtOnceIsVisibleOrRefused(t *testing.T) {
	c := newCluster(t)
	observer := c.openWithPresence(0, "observer", "0")
	// Each of six sites admits almost 4 MiB.
	var announcers []*recorder
	for index := range 6 * 240 {
		announcers = append(announcers, c.openSession(1+index%6, service.OpenOptions{ClientID: fmt.Sprint(index), IgnoresPresence: true}))
	}
	state := strings.Repeat("x", service.MaxPresenceBytes)
	for _, announcer := range announcers {
		announcer.setPresence(state)
	}
	c.RunFor(time.Minute)
	require.Less(t, len(observer.states), len(announcers))
	for index, announcer := range announcers {
		_, isVisible := observer.states[fmt.Sprint(index)]
		require.Equal(t, isVisible, announcer.refusalCount == 0, index)
	}
}
