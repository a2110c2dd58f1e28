package node

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"syscall"
	"time"

	"github.com/bivane/fabric/internal/consensus/catalog"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/storage"
)

const diskFullPollInterval = 250 * time.Millisecond

var identityKey = disk.TableNode.Key("identity")

func (n *node) openStore(ctx context.Context) (err error) {
	n.store, err = storage.Open(storage.Config{
		Directory: n.config.DataDirectory, FS: n.platform.FS, CacheBytes: int64(n.config.CacheMB) << 20,
		MaxOpenFiles: n.descriptors.storeFiles, OnSync: n.handleSync, OnSpace: n.handleDiskSpace, OnFailure: n.reportFailure, Logger: n.logger,
		MemoryBytes: n.config.GetRuntimeBytes(), OnMemory: func(addedBytes int) { n.loop.Admission().Reserve(admission.Control, addedBytes) },
		GetInterval: func(cost time.Duration) time.Duration {
			return n.loop.Admission().GetInterval(admission.Background, cost)
		},
	})
	if errors.Is(err, storage.ErrDiskFull) {
		n.logger.Error("waiting for free disk space", "error", err)
		n.waitForDiskSpace(ctx, storage.GetRequiredFreeBytes(err))
	}
	if err != nil {
		return err
	}
	// The replayed log is now garbage and nearly the whole heap, so this is quick. The catalog then reuses its pages.
	runtime.GC()
	n.metrics.addCounter("bivane_disk_read_errors_total", "Reads of a stored block that failed or had a wrong checksum.", n.store.CountReadErrors)
	n.metrics.addCounter("bivane_scrubbed_bytes_total", "Stored bytes whose checksums the scrub has verified.", n.store.CountScrubbedBytes)
	return n.checkStoredIdentity()
}

// raiseDiskFormat never returns after a failure, like any other operation of the store.
func (n *node) raiseDiskFormat(target version.Cluster) {
	err := storage.RaiseFormat(n.store.GetFS(), n.config.DataDirectory, int(target))
	if errors.Is(err, syscall.ENOSPC) {
		err = errors.Join(err, storage.ErrDiskFull)
	}
	if err != nil {
		n.reportFailure(fmt.Errorf("raise the disk format: %w", err))
		select {}
	}
}

// endBootOnDamage runs a goroutine that reads the store. If damage interrupts a turn, that turn never
// commits its writes or sends its messages.
func (n *node) endBootOnDamage(run func()) {
	if damage := host.CatchDamage(run); damage != nil {
		n.reportFailure(fmt.Errorf("%w, so the process starts again without their replicas", damage))
	}
}

// waitForDiskSpace returns when requiredBytes are free. Only the admin port is open meanwhile.
func (n *node) waitForDiskSpace(ctx context.Context, requiredBytes uint64) {
	n.state.readinessRefusal.Store(refusalDiskFull)
	for ctx.Err() == nil {
		time.Sleep(diskFullPollInterval)
		if usage, err := n.platform.FS.GetDiskUsage(n.config.DataDirectory); err != nil || usage.AvailBytes >= requiredBytes {
			return
		}
	}
}

func (n *node) handleSync(syncID uint64, duration time.Duration) {
	n.env.Disk.MarkSynced(syncID)
	n.loop.Post(func() { n.env.Disk.HandleSynced(syncID) })
	if duration > 0 {
		n.metrics.recordSync(duration)
		n.idleMemory.syncCount.Add(1)
	}
}

// checkStoredIdentity refuses a store whose replicas were placed for another node or failure domain.
func (n *node) checkStoredIdentity() error {
	data, found := n.store.Get(identityKey)
	// The first turn commits this write, so a refused start changes nothing.
	n.store.Set(identityKey, disk.Encode(&wire.Node{Name: n.self.Name, Site: n.self.Site, FailureDomain: n.self.FailureDomain}))
	if !found {
		return nil
	}
	switch stored := disk.Decode[wire.Node](data); {
	case stored.Name != n.self.Name || stored.Site != n.self.Site:
		return fmt.Errorf("data_dir: %s belongs to node %q of site %q, but cert_file names node %q of site %q",
			n.config.DataDirectory, stored.Name, stored.Site, n.self.Name, n.self.Site)
	case stored.FailureDomain != n.self.FailureDomain && n.hasStoredReplicas():
		return fmt.Errorf("failure_domain: changed from %q to %q, which could leave two replicas in one failure domain; "+
			"restore the old value, or drain the site and add it under a new name", stored.FailureDomain, n.self.FailureDomain)
	default:
		return nil
	}
}

func (n *node) hasStoredReplicas() (found bool) {
	if len(n.store.ListDamage()) > 0 {
		return true
	}
	for _, table := range []disk.Table{catalog.Active.Table(), catalog.Dormant.Table(), catalog.Quarantined.Table()} {
		start, end := table.Bounds()
		n.store.Scan(start, end, func(_, _ []byte) bool {
			found = true
			return false
		})
	}
	return found
}

func (n *node) handleDiskSpace(space host.DiskSpace) {
	n.metrics.diskFreeBytes.Set(float64(max(0, space.FreeBytes-space.ReserveBytes)))
	n.metrics.diskSizeBytes.Set(float64(space.SizeBytes))
	n.loop.Post(func() { n.fabric.SetDiskSpace(space) })
}
