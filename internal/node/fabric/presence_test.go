package fabric_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"
	"unique"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/serving/service"
)

// presenceRecorder keeps the presence that a session has received.
type presenceRecorder struct {
	states                                  map[string]string
	changeCount, removalCount, refusalCount int
	broadcasts                              []string
}

func (r *presenceRecorder) HandleBroadcast(message *wire.Broadcast) {
	r.broadcasts = append(r.broadcasts, message.ClientId+": "+string(message.Data))
}

func (r *presenceRecorder) HandlePresenceRefusal(*protocol.Error) { r.refusalCount++ }

func (r *presenceRecorder) IsReadyForPresence() bool { return true }

func (r *presenceRecorder) HandlePresence(changes []*wire.Presence) {
	if r.states == nil {
		r.states = map[string]string{}
	}
	for _, change := range changes {
		r.changeCount++
		r.states[change.ClientId] = unique.Make(string(change.Data)).Value()
		if change.Removed {
			r.removalCount++
			delete(r.states, change.ClientId)
		}
	}
}

func (r *recorder) setPresence(state string) {
	r.node.Do(func() { r.SetPresence([]byte(state)) })
}

func (c *cluster) openWithPresence(siteIndex int, clientID, state string) *recorder {
	opened := c.openSession(siteIndex, service.OpenOptions{ClientID: clientID, Editor: true})
	opened.setPresence(state)
	return opened
}

func TestPresenceReachesNewcomersAndEndsWithItsSession(t *testing.T) {
	c := newCluster(t)
	first := c.openWithPresence(0, "first", "1")
	neighbour := c.openWithPresence(0, "neighbour", "2")
	distant := c.openWithPresence(5, "distant", "3")
	c.RunFor(farRTT)
	require.Equal(t, map[string]string{"neighbour": "2", "distant": "3"}, first.states)
	require.Equal(t, map[string]string{"first": "1", "neighbour": "2"}, distant.states)

	distant.node.Do(distant.Close)
	neighbour.node.Do(func() { neighbour.SetPresence(nil) })
	c.RunFor(farRTT)
	require.Empty(t, first.states)
}

func TestPresenceSurvivesMoveAndFailoverWithoutRemoval(t *testing.T) {
	c := newCluster(t)
	first, second := c.openWithPresence(0, "first", "1"), c.openWithPresence(3, "second", "2")
	c.openWithPresence(5, "crashing", "3")
	c.moveDocument(5)
	second.setPresence("moved")
	c.RunFor(5 * time.Second)
	require.Equal(t, map[string]string{"second": "moved", "crashing": "3"}, first.states)
	require.Zero(t, first.removalCount+second.removalCount)

	for _, node := range c.getSiteNodes(5) {
		node.Crash()
	}
	second.setPresence("failed over")
	c.RunFor(5 * time.Second)
	require.Equal(t, map[string]string{"second": "failed over"}, first.states)
	require.Equal(t, map[string]string{"first": "1"}, second.states)
	require.Equal(t, 1, first.removalCount)
}

func TestPresenceSurvivesASlowReattachment(t *testing.T) {
	c := newCluster(t)
	c.openWithPresence(0, "near", "1")
	distant := c.openWithPresence(5, "distant", "2")
	c.RunFor(time.Second)
	partition := c.Block(func(from, to *world.Node) bool {
		return (from.Self.Site == distant.node.Self.Site) != (to.Self.Site == distant.node.Self.Site)
	})
	// The append makes the site notice the partition at once.
	distant.node.Do(func() { distant.Append(newAppend(1, ""), func(*wire.Response) {}) })
	c.RunFor(2500 * time.Millisecond)
	partition.Heal()
	c.RunFor(5 * time.Second)
	require.Equal(t, map[string]string{"near": "1"}, distant.states)
	require.Zero(t, distant.removalCount)
}

func TestPresenceFollowsClientFromPausedSite(t *testing.T) {
	c := newCluster(t)
	observer := c.openWithPresence(0, "observer", "0")
	c.openWithPresence(5, "traveller", "old")
	c.openWithPresence(5, "stranded", "1")
	c.RunFor(time.Second)
	for _, node := range c.getSiteNodes(5) {
		node.Pause()
	}
	traveller := c.openWithPresence(6, "traveller", "new")
	c.RunFor(10 * time.Second)
	require.Equal(t, map[string]string{"traveller": "new"}, observer.states)
	require.Equal(t, 1, observer.removalCount)
	require.Equal(t, map[string]string{"observer": "0"}, traveller.states)
}

func TestPresenceIsRateLimitedAndBounded(t *testing.T) {
	c := newCluster(t)
	observer := c.openWithPresence(0, "observer", "0")
	sender := c.openWithPresence(1, "sender", "0")
	for index := range 1000 {
		sender.setPresence(fmt.Sprint(index))
		c.RunFor(time.Millisecond)
	}
	c.RunFor(time.Second)
	require.Equal(t, "999", observer.states["sender"])
	require.LessOrEqual(t, observer.changeCount, 52)

	var announcers []*recorder
	for index := range 300 {
		announcers = append(announcers, c.openSession(index%4, service.OpenOptions{ClientID: fmt.Sprint(index)}))
	}
	// The second batch crosses the limit at four gateways at once, and the third finds the document full.
	for _, batch := range [][]*recorder{announcers[:240], announcers[240:280], announcers[280:]} {
		for _, announcer := range batch {
			announcer.setPresence(strings.Repeat("x", service.MaxPresenceBytes))
		}
		c.RunFor(30 * time.Second)
	}
	for index, announcer := range announcers {
		_, isVisible := observer.states[fmt.Sprint(index)]
		require.Equal(t, index < 280, isVisible, index)
		require.Equal(t, isVisible, announcer.refusalCount == 0, index)
	}
	sender.setPresence("new")
	c.RunFor(time.Second)
	require.Equal(t, "new", observer.states["sender"])
}

func TestPresenceConvergesAfterMessageFaults(t *testing.T) {
	c := newCluster(t)
	var sessions []*recorder
	for index := range 8 {
		sessions = append(sessions, c.openWithPresence(index, fmt.Sprint(index), "0"))
	}
	for round := range 5 {
		c.MessageFaults = world.MessageFaults{
			DropProbability: 0.002, DelayProbability: 0.5, DuplicateProbability: 0.1, ReorderProbability: 0.3,
		}
		expected := map[string]string{}
		for step := range 200 {
			index, state := step%len(sessions), fmt.Sprint(round, step)
			if step%3 == round%3 {
				sessions[index].node.Do(func() { sessions[index].SetPresence(nil) })
				delete(expected, fmt.Sprint(index))
			} else {
				sessions[index].setPresence(state)
				expected[fmt.Sprint(index)] = state
			}
			c.RunFor(5 * time.Millisecond)
		}
		c.RunFor(farRTT)
		c.MessageFaults = world.MessageFaults{}
		c.RunFor(10 * time.Second)
		for index, session := range sessions {
			others := maps.Clone(expected)
			delete(others, fmt.Sprint(index))
			require.Equal(t, others, session.states, "round %d, session %d", round, index)
		}
	}
}

func TestDistantSiteReattachesWhileEditsArrive(t *testing.T) {
	t.Parallel()
	c := startClusterWithRTT(t, 3*farRTT)
	near, distant := c.openWithPresence(0, "near", "1"), c.openWithPresence(5, "distant", "2")
	for index := range uint64(400) {
		c.AfterFunc(time.Duration(index)*20*time.Millisecond, func() {
			near.node.Do(func() { near.Append(newAppend(index+1, ""), func(*wire.Response) {}) })
		})
	}
	readCount := 0
	c.OnSend = func(from, to *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			if response := message.GetResponse(); response.GetSubscribed() && from.Self.Site != to.Self.Site {
				readCount++
			}
		}
		return true
	}
	for _, node := range c.getSiteNodes(5) {
		node.ResetConnections(c.listHolders()[0])
	}
	c.RunFor(5 * time.Second)
	near.setPresence("3")
	c.RunFor(time.Second)
	require.Equal(t, 1, readCount)
	require.Equal(t, map[string]string{"near": "3"}, distant.states)
}

func TestReleaseForAnEarlierBootDoesNotDetachAFeed(t *testing.T) {
	for _, downtime := range []time.Duration{0, 200 * time.Millisecond, time.Second} {
		t.Run(fmt.Sprint(downtime), func(t *testing.T) {
			c := newCluster(t)
			near := c.openWithPresence(0, "near", "1")
			for range 200 { // Each open raises Manager.interestVersion.
				c.openSession(5, service.OpenOptions{})
			}
			for _, node := range c.getSiteNodes(5) {
				node.CutPower()
			}
			c.RunFor(downtime)
			for _, node := range c.getSiteNodes(5) {
				node.Start()
			}
			distant := c.openWithPresence(5, "distant", "2")
			c.RunFor(15 * time.Second)
			require.Equal(t, map[string]string{"near": "1"}, distant.states)
			require.Equal(t, map[string]string{"distant": "2"}, near.states)
		})
	}
}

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

func TestCrowdConvergesThroughManyFlushes(t *testing.T) {
	const crowdCount = 1500
	c := newCluster(t)
	observer, expected := c.openWithPresence(0, "observer", "0"), map[string]string{}
	var crowd []*recorder
	for index := range crowdCount {
		crowd = append(crowd, c.openSession(3, service.OpenOptions{ClientID: fmt.Sprint(index), IgnoresPresence: index > 0}))
	}
	setAll := func(getState func(index int) []byte) {
		crowd[0].node.Do(func() {
			for index, viewer := range crowd {
				viewer.SetPresence(getState(index))
			}
		})
	}
	setAll(func(int) []byte { return []byte("first") })
	// The newcomer's site gets a complete state while later changes are still unflushed.
	newcomer := c.openWithPresence(5, "newcomer", "1")
	setAll(func(index int) []byte {
		if index%2 == 1 {
			return nil
		}
		expected[fmt.Sprint(index)] = "second"
		return []byte("second")
	})
	c.RunFor(5 * time.Second)
	for name, viewer := range map[string]*recorder{"observer": observer, "newcomer": newcomer, "0": crowd[0]} {
		visible := maps.Clone(expected)
		visible["observer"], visible["newcomer"] = "0", "1"
		delete(visible, name)
		require.Equal(t, visible, viewer.states, name)
	}
}
