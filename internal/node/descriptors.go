package node

import (
	"context"
	"fmt"
	"math"
	"syscall"
)

const (
	minDescriptorLimit = 256
	// processDescriptors covers the listeners, the log's segments, the tables being written and the runtime.
	processDescriptors = 64

	// The shares stop growing at these values.
	maxStoreFiles       = 1000
	maxPeerConnections  = 8192
	maxPeerHandshakes   = 2048
	maxAdminConnections = 1024
)

// descriptorBudget divides RLIMIT_NOFILE. A store that cannot open a file stops the node, and the
// node's clients would then stop the next one in the same way.
type descriptorBudget struct {
	storeFiles, peerHandshakes, adminConnections, clientConnections int
	// webSockets is a part of clientConnections. The rest serves HTTP, and refuses upgrades with 429.
	webSockets int
	// Peers have peerConnections, and the part of clientConnections that clients are not using.
	peerConnections int
}

func divideDescriptors(limit int) descriptorBudget {
	budget := descriptorBudget{storeFiles: min(maxStoreFiles, limit/4)}
	sockets := limit - processDescriptors - budget.storeFiles
	budget.peerHandshakes = min(maxPeerHandshakes, sockets/8)
	budget.adminConnections = min(maxAdminConnections, sockets/8)
	budget.peerConnections = min(maxPeerConnections, sockets/4)
	budget.clientConnections = sockets - budget.peerHandshakes - budget.adminConnections - budget.peerConnections
	budget.webSockets = budget.clientConnections - budget.clientConnections/16
	return budget
}

func (n *node) readDescriptorLimit(context.Context) error {
	// The Go runtime has raised the soft limit to the hard one.
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	if limit.Cur < minDescriptorLimit {
		return fmt.Errorf("the limit on open files (ulimit -n) is %d; a node needs at least %d", limit.Cur, minDescriptorLimit)
	}
	n.descriptors = divideDescriptors(int(min(limit.Cur, math.MaxInt32)))
	return nil
}

func (n *node) getMaxWebSockets() int { return min(n.config.MaxConnections, n.descriptors.webSockets) }
