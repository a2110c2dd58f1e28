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
	// The warned clients all open their documents, which costs warningBatchCost for a batch. The pause after it grows with the node's delay.
	warningBatchSize, warningBatchCost = 64, 10 * time.Millisecond
	// The limit of that pause rises by pauseLimitStep with each batch. A small crowd is thus warned quickly, and a large one leaves time for typists.
	firstPauseLimit, pauseLimitStep, maxPauseLimit = 20 * time.Millisecond, 10 * time.Millisecond, 200 * time.Millisecond
	// A warning of a silence gains a client two RTTs. It also causes a report, and a dial if the suspicion takes 400 ms more,
	// so only the first maxSilenceWarningCount clients get one.
	maxSilenceWarningCount = 256
	// failureLifetime exceeds the time between two batches, also at a node that is short of CPU time.
	failureLifetime = time.Second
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
	// failedAt is when the last batch of warnings about a failure was sent.
	failedAt time.Time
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

// hasStandbyCapacity ignores the node's delay: the handshake is paid for, and a refused client would repeat it.
func (h *Handler) hasStandbyCapacity() bool {
	return h.config.Watcher != nil && h.config.Hub.GetOccupancy() < maxStandbyOccupancy && !h.isShortOfMemory()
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
		c.isStandby = false
		return nil
	case c.primary != nil:
		return newViolation("the connection has already been a standby for node %q", c.primary.name)
	case protocol.ValidateSiteName(primary.site) != nil || protocol.ValidateSiteName(primary.name) != nil:
		return newViolation("the Standby has the site %.64q and the node %.64q, of which one is no valid name", primary.site, primary.name)
	case !c.hasStandbyCapacity():
		return newStandbyRefusal()
	}
	c.primary, c.isStandby = &primary, true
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

// handleSilenceReport warns a client that waits ahead of the crowd, so that it needs no handshake.
func (c *connection) handleSilenceReport(silenceMs uint32) {
	if c.primary != nil && c.recordSilenceReport(silenceMs) {
		c.sendWarning(protocol.StandbyWarning_STANDBY_WARNING_FAILED)
	}
}

// recordSilenceReport ignores a connection that is no standby, because the node may just have evicted it.
func (c *connection) recordSilenceReport(silenceMs uint32) (hasFailed bool) {
	c.standbys.mutex.Lock()
	defer c.standbys.mutex.Unlock()
	if _, isStandby := c.standbys.listConnections(*c.primary)[c]; !isStandby {
		return false
	}
	group := c.standbys.byPrimary[*c.primary]
	group.connections[c] = time.Now()
	if silenceMs > 0 && time.Since(group.reportedAt) >= minReportInterval {
		group.reportedAt = time.Now()
		c.config.Watcher.HandleClientReport(c.primary.site, c.primary.name, time.Duration(silenceMs)*time.Millisecond)
	}
	return time.Since(group.failedAt) < failureLifetime
}

func (c *connection) sendWarning(warning protocol.StandbyWarning) {
	c.enqueueMessage(&protocol.ServerMessage{Body: &protocol.ServerMessage_StandbyWarning{StandbyWarning: warning}})
	c.socket.FlushUnlessHung()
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
	// Those who have just reported the silence are waiting for an answer, and the others who have reported have had edits.
	connections := slices.SortedFunc(maps.Keys(reportTimes), func(a, b *connection) int { return reportTimes[b].Compare(reportTimes[a]) })
	if !hasFailed {
		connections = connections[:min(len(connections), maxSilenceWarningCount)]
	}
	pauseLimit := firstPauseLimit
	for batch := range slices.Chunk(connections, warningBatchSize) {
		warning := protocol.StandbyWarning_STANDBY_WARNING_SILENT
		if hasFailed {
			warning = protocol.StandbyWarning_STANDBY_WARNING_FAILED
			h.recordFailure(primaryNode{site, node})
		}
		for _, c := range batch {
			c.sendWarning(warning)
		}
		time.Sleep(min(h.config.Gate.GetInterval(admission.Read, warningBatchCost), pauseLimit))
		pauseLimit = min(pauseLimit+pauseLimitStep, maxPauseLimit)
	}
}

func (h *Handler) recordFailure(primary primaryNode) {
	h.standbys.mutex.Lock()
	defer h.standbys.mutex.Unlock()
	if group := h.standbys.byPrimary[primary]; group != nil {
		group.failedAt = time.Now()
	}
}
