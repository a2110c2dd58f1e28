package native

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/host/admission"
)

const (
	// A node takes standby connections below maxStandbyOccupancy of its limit on connections. Above
	// minEvictionOccupancy each handshake closes one, so they never keep another client out.
	maxStandbyOccupancy, minEvictionOccupancy = 0.5, 0.75
	// The warned clients all open their documents, so a batch is a fraction of what a node opens in the pause after it.
	warningBatchSize, warningBatchPause = 64, 50 * time.Millisecond
	// minReportInterval separates the reports about one node that reach the event loop.
	minReportInterval = 20 * time.Millisecond
)

// Watcher checks the nodes that have standby connections here. Its methods do not block.
type Watcher interface {
	SetWatched(site, node string, isWatched bool)
	HandleClientReport(site, node string, silence time.Duration)
}

// primaryNode is the node that the client of a standby connection uses.
type primaryNode struct{ site, name string }

// standbyGroup holds the standby connections for one node, of which it has at least one.
type standbyGroup struct {
	// connections has the time of each one's last report.
	connections map[*connection]time.Time
	reportedAt  time.Time
}

// standbySet holds the standby connections. The fabric watches each node that has any.
type standbySet struct {
	mutex     sync.Mutex
	byPrimary map[primaryNode]*standbyGroup
	count     int
}

// listConnections requires mutex.
func (s *standbySet) listConnections(primary primaryNode) map[*connection]time.Time {
	if group := s.byPrimary[primary]; group != nil {
		return group.connections
	}
	return nil
}

func (h *Handler) hasStandbyCapacity() bool {
	gate := h.config.Gate
	return h.config.Watcher != nil && h.config.Hub.GetOccupancy() < maxStandbyOccupancy && !gate.IsBusy() && !h.isShortOfMemory()
}

func (h *Handler) isShortOfMemory() bool { return h.config.Gate.GetFreeBytes(admission.Background) < 0 }

func newStandbyRefusal() *protocol.Error {
	return protocol.NewError(protocol.CodeOverloaded, "the node has no capacity for a standby connection")
}

func (c *connection) handleStandby(standby *protocol.Standby) error {
	primary := primaryNode{standby.Site, standby.Node}
	switch {
	case primary == primaryNode{}:
		c.endStandby()
		return nil
	case c.primary != nil:
		return newViolation("the connection has already been a standby for node %q", c.primary.name)
	case protocol.ValidateSiteName(primary.site) != nil || protocol.ValidateSiteName(primary.name) != nil:
		return newViolation("the Standby has the site %.64q and the node %.64q, of which one is no valid name", primary.site, primary.name)
	case !c.hasStandbyCapacity():
		return newStandbyRefusal()
	}
	c.primary = &primary
	s := &c.standbys
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byPrimary[primary] == nil {
		s.byPrimary[primary] = &standbyGroup{connections: map[*connection]time.Time{}}
		c.config.Watcher.SetWatched(primary.site, primary.name, true)
	}
	s.byPrimary[primary].connections[c] = time.Time{}
	s.count++
	return nil
}

// handleSilenceReport ignores a connection that is no standby, because the node may just have evicted it.
func (c *connection) handleSilenceReport(silenceMs uint32) {
	if c.primary == nil {
		return
	}
	c.standbys.mutex.Lock()
	defer c.standbys.mutex.Unlock()
	if _, isStandby := c.standbys.listConnections(*c.primary)[c]; !isStandby {
		return
	}
	group := c.standbys.byPrimary[*c.primary]
	group.connections[c] = time.Now()
	if time.Since(group.reportedAt) >= minReportInterval {
		group.reportedAt = time.Now()
		c.config.Watcher.HandleClientReport(c.primary.site, c.primary.name, time.Duration(silenceMs)*time.Millisecond)
	}
}

func (c *connection) endStandby() {
	if c.primary != nil {
		c.standbys.mutex.Lock()
		defer c.standbys.mutex.Unlock()
		c.removeStandby(*c.primary, c)
	}
}

// removeStandby requires standbySet.mutex.
func (h *Handler) removeStandby(primary primaryNode, c *connection) {
	connections := h.standbys.listConnections(primary)
	if _, isFound := connections[c]; !isFound {
		return
	}
	delete(connections, c)
	h.standbys.count--
	if len(connections) == 0 {
		delete(h.standbys.byPrimary, primary)
		h.config.Watcher.SetWatched(primary.site, primary.name, false)
	}
}

// EvictStandby precedes a handshake, and closes one standby connection if the node is short of connections or memory.
func (h *Handler) EvictStandby() {
	if h.config.Hub.GetOccupancy() <= minEvictionOccupancy && !h.isShortOfMemory() {
		return
	}
	if evicted := h.takeAnyStandby(); evicted != nil {
		evicted.goAway(newStandbyRefusal())
	}
}

func (h *Handler) takeAnyStandby() *connection {
	h.standbys.mutex.Lock()
	defer h.standbys.mutex.Unlock()
	for primary, group := range h.standbys.byPrimary {
		for c := range group.connections {
			h.removeStandby(primary, c)
			return c
		}
	}
	return nil
}

// CountStandbys returns the number of standby connections.
func (h *Handler) CountStandbys() int {
	h.standbys.mutex.Lock()
	defer h.standbys.mutex.Unlock()
	return h.standbys.count
}

// WarnStandbys sends a StandbyWarning to the clients of another node. It may block.
func (h *Handler) WarnStandbys(site, node string, hasFailed bool) {
	h.standbys.mutex.Lock()
	reportTimes := maps.Clone(h.standbys.listConnections(primaryNode{site, node}))
	h.standbys.mutex.Unlock()
	// Those who have just reported the silence are waiting for an answer.
	connections := slices.SortedFunc(maps.Keys(reportTimes), func(a, b *connection) int { return reportTimes[b].Compare(reportTimes[a]) })
	body := &protocol.ServerMessage_StandbyWarning{StandbyWarning: protocol.StandbyWarning_STANDBY_WARNING_SILENT}
	if hasFailed {
		body.StandbyWarning = protocol.StandbyWarning_STANDBY_WARNING_FAILED
	}
	for index, c := range connections {
		if index > 0 && index%warningBatchSize == 0 {
			time.Sleep(warningBatchPause)
		}
		c.enqueueMessage(&protocol.ServerMessage{Body: body})
		c.socket.FlushUnlessHung()
	}
}
