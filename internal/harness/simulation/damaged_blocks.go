package simulation

import (
	"bytes"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// damageBlocks destroys a few adjacent keys on each of targets, as far as the fault bound allows. The
// damage stays latent until a read finds it, or the scrub that ends the fault.
func (n *injector) damageBlocks(targets []*world.Node) (heal func()) {
	for _, node := range targets {
		if damaged := n.drawBlock(node); n.monitor.AdmitDamage(node, damaged) {
			n.tracef("FAULT %s loses the keys from %q to %q", node, damaged.Start, damaged.End)
			node.Disk.InjectDamage(damaged)
			heal = func() { scrubDisks(targets) }
		}
	}
	return heal
}

// drawBlock spares the node's own metadata, without which a node stays down.
func (n *injector) drawBlock(node *world.Node) disk.KeyRange {
	var keys [][]byte
	start := drawOne(n.cluster, disk.NodeMetadata.End, disk.ReplicaData.Start)
	node.Disk.Synced().Scan(start, []byte{0xff}, func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return true
	})
	if len(keys) == 0 {
		return disk.ReplicaData // A block may hold only deleted keys.
	}
	// The catalog has few keys, and they come first.
	keys = keys[n.Random.IntN(drawOne(n.cluster, len(keys), len(keys), min(len(keys), 8))):]
	last := keys[min(len(keys), drawOne(n.cluster, 1, 1, 3, 10, 50))-1]
	return disk.KeyRange{Start: keys[0], End: disk.NewPointRange(last).End}
}

func scrubDisks(nodes []*world.Node) {
	for _, node := range nodes {
		if node.Disk.HasDamage() {
			node.Disk.Scrub()
		}
	}
}
