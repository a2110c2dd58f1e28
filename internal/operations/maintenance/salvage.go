package maintenance

import (
	"fmt"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/network/overlay"
)

// relaySalvage has the node that step names run it.
func (e *Executor) relaySalvage(key string, step *wire.Salvage, done func(*wire.SalvageResult)) {
	if err := e.Env.ClusterVersion.CheckFeature("a salvage"); err != nil {
		done(&wire.SalvageResult{Failure: err.Error()})
		return
	}
	if step.Node == nil {
		e.listNodes(func(nodes []*wire.Node) { done(&wire.SalvageResult{Nodes: nodes}) })
		return
	}
	if !e.Links.HasStarted(step.Node.Name) {
		done(&wire.SalvageResult{Failure: fmt.Sprintf("the cluster has no node %q", step.Node.Name)})
		return
	}
	e.Links.GetPeer(step.Node).Call(&wire.Message{Key: key, Body: &wire.Message_Salvage{Salvage: step}}, callTimeout, func(reply *wire.Message, err error) {
		if err != nil {
			done(&wire.SalvageResult{Failure: fmt.Sprintf("node %q does not answer: %v", step.Node.Name, err)})
		} else {
			done(reply.GetSalvageResult())
		}
	})
}

// listNodes passes done every node that is not removed, reachable or not.
func (e *Executor) listNodes(done func([]*wire.Node)) {
	e.Overlay.CrawlSites(func(reached, unreachable []*overlay.Site) {
		done(e.listRemainingNodes(append(reached, unreachable...)))
	})
}

func (e *Executor) listRemainingNodes(sites []*overlay.Site) (nodes []*wire.Node) {
	for _, site := range sites {
		for _, node := range site.Nodes() {
			if !e.Membership.IsLost(node.Node) {
				nodes = append(nodes, node.Node)
			}
		}
	}
	return nodes
}

// HandleSalvage runs a step of a salvage on this node's unregistered replicas.
func (e *Executor) HandleSalvage(from *link.Peer, message *wire.Message) {
	reply := func(result *wire.SalvageResult) {
		from.Reply(message, &wire.Message{Body: &wire.Message_SalvageResult{SalvageResult: result}})
	}
	switch step := message.GetSalvage(); {
	case step.StorageId == 0:
		reply(e.Engine.ListUnregistered(message.Key))
	case step.Discard:
		e.Engine.DiscardUnregistered(message.Key, step.StorageId)
		e.Env.Disk.AfterSync(func() { reply(&wire.SalvageResult{}) })
	default:
		result, err := e.Engine.ReadUnregistered(message.Key, step.StorageId, step.AfterStoreKey)
		if err != nil {
			result = &wire.SalvageResult{Failure: fmt.Sprintf("node %q: %v", e.Env.Self.Name, err)}
		}
		reply(result)
	}
}
