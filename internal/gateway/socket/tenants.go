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
	return h.checkShare(tenant, min(h.limits.MaxConnections-len(h.connections), freeBytes/connectionBytes))
}

// AdmitRequest counts an HTTP request toward the connections of tenant, or refuses it. Otherwise EndRequest must follow.
func (h *Hub) AdmitRequest(tenant admission.Tenant) *protocol.Error {
	if tenant == admission.NoTenant {
		return nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	refusal := h.checkShare(tenant, h.limits.MaxSockets)
	if refusal == nil {
		h.tenantCounts[tenant]++
		h.requestCount++
	}
	return refusal
}

// EndRequest undoes AdmitRequest.
func (h *Hub) EndRequest(tenant admission.Tenant) {
	if tenant == admission.NoTenant {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.requestCount--
	h.decrementCount(tenant)
}

// checkShare requires h.mutex. maxFreeCount is what the limits other than MaxSockets leave.
func (h *Hub) checkShare(tenant admission.Tenant, maxFreeCount int) *protocol.Error {
	count, freeCount := h.tenantCounts[tenant], min(maxFreeCount, h.limits.MaxSockets-len(h.connections)-h.requestCount)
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
	h.decrementCount(h.connections[conn])
	delete(h.connections, conn)
}

func (h *Hub) decrementCount(tenant admission.Tenant) {
	if h.tenantCounts[tenant] > 1 {
		h.tenantCounts[tenant]--
	} else {
		delete(h.tenantCounts, tenant)
	}
}
