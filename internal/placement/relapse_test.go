package placement_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/placement"
)

// The first pause cannot be told from the end of the fault, so the document returns once.
func TestFaultWithLongPausesStopsMovingItsDocument(t *testing.T) {
	for _, name := range []string{"stalled disk", "slow disk"} {
		for _, pause := range []time.Duration{time.Minute, 4 * time.Minute} {
			t.Run(name+"/"+pause.String(), func(t *testing.T) {
				c := startCluster(t, placement.Config{})
				c.allowsErrors = true
				c.openSession(west, true).startTyping(time.Hour, time.Second)
				c.RunFor(10 * time.Second)
				for range 5 {
					faults[name](c, west, true)
					c.RunFor(15 * time.Second)
					require.NotEqual(t, west, c.owner)
					faults[name](c, west, false)
					c.RunFor(pause)
				}
				require.LessOrEqual(t, c.changeCount, 3)
				c.RunFor(pause + 30*time.Second)
				require.False(t, testbed.GetFabric(c.Nodes()[west]).Overlay().LocalSite().HasImpairedNode())
			})
		}
	}
}

func TestFaultThatEasesIsNotTakenForOneThatReturns(t *testing.T) {
	c := startCluster(t, placement.Config{})
	c.allowsErrors = true
	c.openSession(west, true).startTyping(time.Hour, time.Second)
	c.RunFor(10 * time.Second)
	site := testbed.GetFabric(c.Nodes()[west]).Overlay().LocalSite()
	c.Nodes()[west].Disk.SetExtraDelay(400 * time.Millisecond)
	c.RunFor(15 * time.Second)
	c.Nodes()[west].Disk.SetExtraDelay(60 * time.Millisecond)
	c.RunFor(90 * time.Second)
	require.True(t, site.HasImpairedNode())
	c.Nodes()[west].Disk.SetExtraDelay(0)
	c.RunFor(50 * time.Second)
	require.False(t, site.HasImpairedNode())
}
