package capacity_test

import (
	"cmp"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/gateway/capacity"
)

const defaultKeepalive = 10 * time.Second

// idleClient pings after the silence that its last Pong allows.
type idleClient struct {
	state                     capacity.KeepaliveState
	isEditor, isHidden        bool
	pingCount, heartbeatCount atomic.Int64
	isClosed                  atomic.Bool
	heartbeats                chan struct{}
}

func (c *idleClient) SendHeartbeat() bool {
	if c.isClosed.Load() {
		return false
	}
	c.heartbeatCount.Add(1)
	select {
	case c.heartbeats <- struct{}{}:
	default:
	}
	return true
}

func (c *idleClient) runUntil(budget *capacity.KeepaliveBudget, endsAt time.Time) {
	defer c.isClosed.Store(true)
	for interval := time.Duration(0); time.Now().Before(endsAt); {
		select {
		case <-c.heartbeats:
			interval = capacity.ShortKeepalive
		case <-time.After(interval):
			var editedAt time.Time
			if c.isEditor {
				editedAt = time.Now()
			}
			c.pingCount.Add(1)
			if interval = cmp.Or(budget.HandlePing(c, &c.state, editedAt), defaultKeepalive); c.isHidden {
				interval = defaultKeepalive
			}
		}
	}
}

func runIdleClients(duration time.Duration, clients ...*idleClient) {
	budget := capacity.NewKeepaliveBudget()
	var group sync.WaitGroup
	for _, client := range clients {
		client.heartbeats = make(chan struct{}, 1)
		group.Go(func() { client.runUntil(budget, time.Now().Add(duration)) })
	}
	group.Wait()
	// The budget's goroutine exits after its next pass.
	time.Sleep(capacity.ShortKeepalive)
}

func TestHeartbeatsReplaceThePingsOfAVisiblePageAndSpareAHiddenOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		visible, hidden := &idleClient{}, &idleClient{isHidden: true}
		runIdleClients(150*time.Second, visible, hidden)
		require.EqualValues(t, 4, visible.pingCount.Load())
		require.InDelta(t, 112, visible.heartbeatCount.Load(), 3)
		require.Zero(t, hidden.heartbeatCount.Load())
	})
}

func TestHeartbeatsAreLimitedAndEditorsLeaveThemToViewers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		clients := make([]*idleClient, 1000)
		for index := range clients {
			clients[index] = &idleClient{isEditor: index%2 == 0}
		}
		runIdleClients(30*time.Second, clients...)
		recipientCounts := map[bool]int{}
		for _, client := range clients {
			if client.heartbeatCount.Load() > 0 {
				recipientCounts[client.isEditor]++
			} else {
				require.LessOrEqual(t, client.pingCount.Load(), int64(5))
			}
		}
		require.Equal(t, map[bool]int{true: 28, false: 280}, recipientCounts)
	})
}
