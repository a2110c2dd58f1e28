package catalog

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

// The nodes in a configuration are more than half of a stored state, and thousands of groups have the same few. The compact
// form of a state is therefore its stored form without them, preceded by a list of references to a nodeTable. Every other
// field passes through unread, so a new one needs no change here.

// These are the numbers of the fields that lead from a wire.ReplicaState to a wire.Node.
const (
	stateRecordField         = 3
	recordConfigurationField = 3
	membersField             = 3
	memberNodeField          = 2
	formerOwnersField        = 8
	copyHoldersField         = 15
)

// fieldRole says what a length-delimited field contains. The roles of nodes come first, and fit nodeRoleBits.
type fieldRole uint8

const (
	roleMemberNode fieldRole = iota
	roleFormerOwner
	roleCopyHolder
	roleState
	roleRecord
	roleConfiguration
	roleMember
	roleOpaque

	nodeRoleBits = 2
)

func getFieldRole(parent fieldRole, number protowire.Number) fieldRole {
	switch {
	case parent == roleState && number == stateRecordField:
		return roleRecord
	case parent == roleRecord && number == recordConfigurationField:
		return roleConfiguration
	case parent == roleConfiguration && number == membersField:
		return roleMember
	case parent == roleConfiguration && number == formerOwnersField:
		return roleFormerOwner
	case parent == roleConfiguration && number == copyHoldersField:
		return roleCopyHolder
	case parent == roleMember && number == memberNodeField:
		return roleMemberNode
	default:
		return roleOpaque
	}
}

// nodeTable numbers the distinct nodes that the states have named in this boot. Nothing may change one.
type nodeTable struct {
	nodes   []*wire.Node
	indexes map[string]uint64
	// references, stripped and scratch are reused by each call.
	references, stripped, scratch []byte
}

func (t *nodeTable) getIndex(encoded []byte) uint64 {
	index, isKnown := t.indexes[string(encoded)]
	if !isKnown {
		index = uint64(len(t.nodes))
		t.indexes[string(encoded)], t.nodes = index, append(t.nodes, disk.Decode[wire.Node](encoded))
	}
	return index
}

// getNodeIndex returns the index of the node that equals node.
func (t *nodeTable) getNodeIndex(node *wire.Node) uint64 {
	t.scratch = disk.AppendEncoded(t.scratch[:0], node)
	return t.getIndex(t.scratch)
}

// appendCompact appends the compact form of the state whose stored form is stored.
func (t *nodeTable) appendCompact(buffer, stored []byte) []byte {
	t.references = t.references[:0]
	t.stripped = t.appendStripped(t.stripped[:0], stored, roleState)
	return append(protowire.AppendBytes(buffer, t.references), t.stripped...)
}

// appendStripped appends message without its nodes, which it adds to t.references.
func (t *nodeTable) appendStripped(buffer, message []byte, parent fieldRole) []byte {
	for len(message) > 0 {
		number, wireType, tagLength := protowire.ConsumeTag(message)
		field := message[:tagLength+protowire.ConsumeFieldValue(number, wireType, message[tagLength:])]
		message = message[len(field):]
		role := getFieldRole(parent, number)
		if role == roleOpaque {
			buffer = append(buffer, field...)
			continue
		}
		value, _ := protowire.ConsumeBytes(field[tagLength:])
		if role < roleState {
			t.references = binary.AppendUvarint(t.references, t.getIndex(value)<<nodeRoleBits|uint64(role))
			continue
		}
		// The new length is not greater, so it fits the bytes of the old one. A varint may have leading zeros.
		buffer = append(buffer, field[:len(field)-len(value)]...)
		start := len(buffer)
		buffer = t.appendStripped(buffer, value, role)
		putPaddedUvarint(buffer[start-(len(field)-len(value)-tagLength):start], len(buffer)-start)
	}
	return buffer
}

// putPaddedUvarint encodes value in exactly the bytes of target.
func putPaddedUvarint(target []byte, value int) {
	for index := range target {
		target[index], value = byte(value)|0x80, value>>7
	}
	target[len(target)-1] &^= 0x80
}

// decodeCompact returns a new state that shares only its nodes.
func (t *nodeTable) decodeCompact(compact string) *wire.ReplicaState {
	return t.decodeInto(&stateBlock{}, compact)
}

// stateBlock gives the messages of a state one allocation and adjacent cache lines. The decoder fills the messages that exist.
type stateBlock struct {
	state         wire.ReplicaState
	record        wire.Record
	configuration wire.Configuration
	members       [3]*wire.Member
}

// decodeInto takes an empty block.
func (t *nodeTable) decodeInto(block *stateBlock, compact string) *wire.ReplicaState {
	t.scratch = append(t.scratch[:0], compact...)
	references, length := protowire.ConsumeBytes(t.scratch)
	block.state.Record, block.record.Configuration, block.configuration.Members = &block.record, &block.configuration, block.members[:0]
	disk.DecodeInto(&block.state, t.scratch[length:])
	t.attachNodes(&block.configuration, references)
	return &block.state
}

// decodeRecord returns a new record that shares only its nodes.
func (t *nodeTable) decodeRecord(encoded []byte) *wire.Record {
	t.references = t.references[:0]
	t.stripped = t.appendStripped(t.stripped[:0], encoded, roleRecord)
	record := disk.Decode[wire.Record](t.stripped)
	t.attachNodes(record.Configuration, t.references)
	return record
}

// attachNodes undoes appendStripped.
func (t *nodeTable) attachNodes(configuration *wire.Configuration, references []byte) {
	memberIndex := 0
	for len(references) > 0 {
		reference, length := binary.Uvarint(references)
		references = references[length:]
		switch node := t.nodes[reference>>nodeRoleBits]; fieldRole(reference % (1 << nodeRoleBits)) {
		case roleFormerOwner:
			configuration.FormerOwners = append(configuration.FormerOwners, node)
		case roleCopyHolder:
			configuration.CopyHolders = append(configuration.CopyHolders, node)
		default:
			configuration.Members[memberIndex].Node = node
			memberIndex++
		}
	}
}
