package simulation

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/checker"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/node/fabric"
)

// convergenceTimeout covers the repair of closed documents and the expiry of abandoned transfers.
const convergenceTimeout = 2 * time.Minute

// checkWritable checks P5: a new client at a random node writes to each of documents in time.
func (c *cluster) checkWritable(documents ...*document) {
	probes := &workload{cluster: c}
	for _, d := range documents {
		probe := d.addClient(httpClient, c.drawNode)
		probe.onAck = func(elapsed time.Duration) {
			c.counters[fmt.Sprintf("writable_within_%02ds", int(elapsed.Seconds())+1)]++
		}
		probe.submitEdits(1, 0)
		probes.clients = append(probes.clients, probe)
	}
	c.waitUntil("P5 not writable", checker.MaxRecoveryTime, probes.checkCaughtUp)
}

// waitForConvergence waits until every group is fully replicated and published, and no node stores
// anything else. It sends no request, so the cluster has to get there by itself.
func (c *cluster) waitForConvergence() {
	checks := []struct {
		kind  string
		check func() error
	}{
		{"not fully replicated", c.checkReplication}, {"not published", c.checkPublication}, {"leak", c.checkLeaks},
		{"not ready", c.checkEachNode("ready", (*fabric.Fabric).IsReady)},
	}
	for isStable := false; !isStable && !c.hasEnded(); {
		start := c.Now()
		for _, step := range checks {
			c.waitUntil(step.kind, convergenceTimeout, step.check)
		}
		isStable = c.Now() == start
	}
	c.convergedNodeCount = len(c.Nodes())
}

func (c *cluster) listKeys() (keys []string) {
	for _, shardIndex := range c.config.fabric.InitialShards {
		keys = append(keys, location.ShardKey(shardIndex))
	}
	for _, d := range c.documents {
		keys = append(keys, d.key)
	}
	return keys
}

func (c *cluster) checkReplication() error {
	for _, key := range c.listKeys() {
		group := c.monitor.GetGroup(key)
		configuration := group.Configuration()
		if configuration == nil || configuration.Deleted {
			continue
		}
		if location.IsMoving(configuration) || !location.IsShardKey(key) && len(configuration.Members) != c.config.fabric.ReplicaCount {
			return fmt.Errorf("%s has an unfinished move: %v", key, summary{configuration})
		}
		for _, member := range configuration.Members {
			if !group.IsStoredBy(c.getNamedNode(member.Node.Name).Disk.Synced(), member) {
				return fmt.Errorf("%s lacks entry %v of %s: %v", member.Node.Name, group.LastCommitted(), key, summary{configuration})
			}
		}
	}
	return nil
}

func (c *cluster) checkPublication() error {
	for _, d := range c.documents {
		if committed := d.group.Configuration(); committed != nil && !d.group.IsPublished() {
			return fmt.Errorf("%s lacks configuration %d of %s", location.HomeShardKey(d.key), committed.Index, d.key)
		}
	}
	return nil
}

func (c *cluster) checkLeaks() error {
	for _, node := range c.listAllNodes() {
		if err := c.checkStore(node); err != nil {
			return fmt.Errorf("node %s: %w", node, err)
		}
	}
	return nil
}

func (c *cluster) checkStore(node *world.Node) (err error) {
	if node.Disk.HasDamage() {
		return errors.New("the node has not handled the damage of its disk")
	}
	engine := getFabric(node).Engine()
	storageIDs := map[uint64]bool{}
	engine.Catalog().ScanStates("", func(key string, state *wire.ReplicaState) bool {
		storageIDs[state.StorageId] = true
		if committed := c.monitor.GetGroup(key).Configuration(); committed.GetDeleted() ||
			location.FindMember(committed, state.ReplicaId) == nil {
			err = fmt.Errorf("replica %d of %s is not a member: %v", state.ReplicaId, key, summary{state})
		} else if engine.Catalog().IsRecovering(state) {
			err = fmt.Errorf("replica %d of %s has not recovered", state.ReplicaId, key)
		}
		return err == nil
	})
	engine.ScanCopies("", func(key string, retained *wire.RetainedCopy) bool {
		if storageIDs[retained.StorageId] = true; engine.Catalog().FindState(key) != nil {
			err = fmt.Errorf("%s has both a replica and a retained copy", key)
		}
		return true
	})
	for _, table := range []disk.Table{disk.TableDormant, disk.TableIncomplete, disk.TableQuarantined, disk.TableReplicaData} {
		start, end := table.Bounds()
		node.Environment().Disk.Scan(start, end, func(key, _ []byte) bool {
			if err == nil && (table != disk.TableReplicaData || !storageIDs[binary.BigEndian.Uint64(key[1:])]) {
				err = fmt.Errorf("key %q belongs to no started replica", key)
			}
			return err == nil
		})
	}
	return err
}

// checkContents reads each document in full at a random node. Every acknowledged edit must be there.
func (c *cluster) checkContents() {
	unreadCount := len(c.documents)
	for _, d := range c.documents {
		d.readToEnd(d.history.BeginFinalRead("the final read"), func() { unreadCount-- })
	}
	c.waitUntil("P5 not readable", checker.MaxRecoveryTime, func() error {
		if unreadCount > 0 {
			return fmt.Errorf("%d final reads have not ended", unreadCount)
		}
		return nil
	})
}

// readToEnd repeats a request whose node has restarted, which a node may do by itself after a heal.
func (d *document) readToEnd(reader *checker.Reader, done func()) {
	through, isAnswered := testbed.ConnectTo(d.drawNode()), false
	var checkConnection func()
	checkConnection = func() {
		switch {
		case isAnswered:
		case through.IsOpen():
			d.AfterFunc(pollInterval, checkConnection)
		default:
			d.readToEnd(reader, done)
		}
	}
	d.AfterFunc(pollInterval, checkConnection)
	d.readPage(through.Node, reader, nil, func(response *wire.Response) {
		isAnswered = true
		switch {
		case response.Page != nil && reader.Position() >= response.Page.Seq:
			reader.FinishRead()
			done()
		case response.Error.GetCode() == wire.ErrorCode_ERROR_CODE_DELETED:
			done()
		default:
			d.AfterFunc(testbed.ReconnectDelay, func() { d.readToEnd(reader, done) })
		}
	})
}
