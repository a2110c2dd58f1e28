package fabric_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFirstEditAfterAStartWithAWrongClockHasTheTimeOfThePeers(t *testing.T) {
	// Each function prepares the document, and returns its edits.
	for name, prepare := range map[string]func(c *cluster) []string{
		"new document": func(*cluster) []string { return nil },
		"near voters": func(c *cluster) []string {
			c.appendEdits(0, 1, "a")
			return []string{"a"}
		},
		"distant voter": func(c *cluster) []string {
			c.appendEdits(0, 1, "a")
			for index := 2; index < sitesPerArea; index++ {
				for _, node := range c.getSiteNodes(index) {
					node.Crash()
				}
			}
			c.RunFor(time.Minute)
			return []string{"a"}
		},
	} {
		for _, offset := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
			t.Run(fmt.Sprint(name, " ", offset), func(t *testing.T) {
				c := newArchivingCluster(t, longRetention)
				earlierEdits := prepare(c)
				c.RunFor(time.Second)
				earlierMs := c.getWallTimeMs()
				for _, node := range c.getSiteNodes(0) {
					node.SetClockOffset(offset)
					node.Crash()
					node.Start()
				}
				c.appendEdits(0, uint64(len(earlierEdits))+1, "b")
				require.Equal(t, getSiteName(0), c.findLastOwner().Self.Site)
				timeMs := c.submitRead(0, uint64(len(earlierEdits))).Page.Edits[0].TimeMs
				require.Greater(t, timeMs, earlierMs)
				require.LessOrEqual(t, timeMs, c.getWallTimeMs())
			})
		}
	}
}
