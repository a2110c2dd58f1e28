package simulation

import (
	"fmt"
	"strings"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

// maxTracedElements of a repeated field appear in a trace.
const maxTracedElements = 8

func (c *cluster) tracef(format string, arguments ...any) {
	if c.config.trace != nil {
		fmt.Fprintf(c.config.trace, "%.4f %s\n", c.Now().Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// traceNodes ends a trace with the statistics and the replicas of each running node.
func (c *cluster) traceNodes() {
	if c.config.trace == nil {
		return
	}
	for _, node := range c.listNodes((*world.Node).IsRunning) {
		engine := getFabric(node).Engine()
		c.tracef("FINAL %s %+v", node, getFabric(node).Statistics())
		if node.Disk.HasDamage() {
			continue
		}
		engine.Catalog().ScanStates("", func(key string, state *wire.ReplicaState) bool {
			replica := engine.Find(key)
			last, pending := engine.InspectLog(key, state)
			c.tracef("FINAL %s %s %v last=%v pending=%d recovering=%t loaded=%t owner=%t", node, key, summary{state},
				last, len(pending), engine.Catalog().IsRecovering(state), replica != nil, replica != nil && replica.IsOwner())
			return true
		})
	}
}

// summary formats a message for a trace, on one line and without payloads.
type summary struct{ message proto.Message }

func (s summary) String() string {
	switch typed := s.message.(type) {
	case *wire.Node:
		return typed.GetName()
	case *wire.Member:
		return fmt.Sprintf("%d:%s:%c", typed.ReplicaId, typed.Node.GetName(), typed.Role.String()[len("ROLE_")])
	case *wire.Entry:
		if typed.IsConfiguration {
			return summary{replication.DecodeConfiguration(typed)}.String()
		}
		return fmt.Sprintf("%d/%d", typed.Term, typed.Index)
	}
	message := s.message.ProtoReflect()
	var parts []string
	for index := range message.Descriptor().Fields().Len() {
		if field := message.Descriptor().Fields().Get(index); message.Has(field) && field.Name() != "group_id" {
			parts = append(parts, fmt.Sprintf("%s=%s", field.Name(), formatValue(field, message.Get(field))))
		}
	}
	return "{" + strings.Join(parts, " ") + "}"
}

func formatValue(field protoreflect.FieldDescriptor, value protoreflect.Value) string {
	switch typed := value.Interface().(type) {
	case protoreflect.List:
		var elements []string
		for index := range min(typed.Len(), maxTracedElements) {
			elements = append(elements, formatValue(field, typed.Get(index)))
		}
		if typed.Len() > maxTracedElements {
			elements = append(elements, fmt.Sprintf("of %d", typed.Len()))
		}
		return fmt.Sprint(elements)
	case protoreflect.Message:
		return summary{typed.Interface()}.String()
	case protoreflect.EnumNumber:
		return string(field.Enum().Values().ByNumber(typed).Name())
	case []byte:
		if field.FullName() == "bivane.wire.v1.Snapshot.data" {
			return fmt.Sprintf("%.12q", typed)
		}
		return fmt.Sprintf("%dB", len(typed))
	}
	if field.FullName() == "bivane.wire.v1.RaftMessage.type" {
		return raftpb.MessageType(value.Int()).String()
	}
	return value.String()
}
