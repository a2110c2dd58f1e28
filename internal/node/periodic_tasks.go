package node

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/bivane/fabric/internal/security/auth"
)

const periodicTaskInterval = 5 * time.Second

// runPeriodicTasks follows the disk's free space, the wall clock and the key files until ctx ends.
func (n *node) runPeriodicTasks(ctx context.Context, reloadRequests <-chan os.Signal) {
	ticks := time.Tick(periodicTaskInterval)
	for {
		n.transport.VerifyPeers()
		n.store.RequestSpaceMeasurement()
		n.loop.Post(n.updateWallTime)
		n.loop.Post(n.compareClocks)
		select {
		case <-ctx.Done():
			return
		case <-reloadRequests:
			n.reloadLogLevel()
			n.reloadSecrets()
		case <-ticks:
			n.memory.adjustHeadroom()
			n.memory.collectIfShort()
			n.idleMemory.releaseIfIdle(n.store)
			if n.secrets.haveFilesChanged() {
				n.reloadSecrets()
			}
		}
	}
}

func (n *node) reloadSecrets() {
	if err := n.secrets.reloadFiles(); errors.Is(err, auth.ErrKeysMissing) {
		n.logger.Error("a file in token_key_files is empty or missing, which revokes its keys", "error", err)
	} else if err != nil {
		n.logger.Error("reloading certificates and token keys failed; the previous ones stay in use", "error", err)
	} else {
		n.logger.Info("reloaded certificates and token keys")
	}
}

// updateWallTime makes the fabric follow steps of the system's clock.
func (n *node) updateWallTime() {
	n.env.Clock.SetWallTime(n.platform.GetWallTime().Round(0))
}
