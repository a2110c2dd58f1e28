package socket

import (
	"time"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/host/admission"
)

// A tenant may have minTenantConnections, and connectionsPerFreeSlot for each one that the node can still accept.
// So a tenant that is alone gets 97% of the node's connections, and no number of tenants takes the last ones.
const (
	minTenantConnections   = 64
	connectionsPerFreeSlot = 32
	// connectionBytes is the memory of an idle connection with one session.
	connectionBytes = 24 << 10
)

// CheckConnectionShare refuses one more connection of tenant if that would exceed its share.
func (h *Hub) CheckConnectionShare(tenant admission.Tenant) *protocol.Error {
	freeBytes := h.gate.GetFreeBytes(admission.Read)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	count, freeCount := h.tenantCounts[tenant], min(h.limits.MaxConnections-len(h.connections), freeBytes/connectionBytes)
	if count < max(minTenantConnections, connectionsPerFreeSlot*freeCount) {
		return nil
	}
	refusal := protocol.NewError(protocol.CodeOverloaded, "the token's tenant has %d connections, which is its share of this node", count)
	refusal.RetryAfterMs = uint32(admission.MaxDelay / time.Millisecond)
	return refusal
}

// SetTenant counts the connection toward the share of tenant. The caller calls it at most once.
func (c *Conn) SetTenant(tenant admission.Tenant) {
	h := c.hub
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if _, isOpen := h.connections[c]; isOpen && tenant != admission.NoTenant {
		h.connections[c] = tenant
		h.tenantCounts[tenant]++
	}
}

func (h *Hub) removeConnection(conn *Conn) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if tenant := h.connections[conn]; h.tenantCounts[tenant] > 1 {
		h.tenantCounts[tenant]--
	} else {
		delete(h.tenantCounts, tenant)
	}
	delete(h.connections, conn)
}
