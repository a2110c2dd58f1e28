package catalog

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
)

// The nodes in a configuration are more than half of a stored state, and thousands of groups have the same few. The compact
// form of a state is therefore its stored form without them, preceded by a list of references to a nodeTable. The rest of each
// member follows the reference to its node, so that it can be decoded into a stateBlock. Every other field passes through
// unread, so a new one needs no change here.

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
	// indexesByPointer has the elements of nodes.
	indexesByPointer map[*wire.Node]uint64
	// references, stripped and scratch are reused by each call.
	references, stripped, scratch []byte
}

func newNodeTable() *nodeTable {
	return &nodeTable{indexes: map[string]uint64{}, indexesByPointer: map[*wire.Node]uint64{}}
}

func (t *nodeTable) getIndex(encoded []byte) uint64 {
	index, isKnown := t.indexes[string(encoded)]
	if !isKnown {
		index = uint64(len(t.nodes))
		t.indexes[string(encoded)], t.nodes = index, append(t.nodes, disk.Decode[wire.Node](encoded))
		t.indexesByPointer[t.nodes[index]] = index
	}
	return index
}

// getNodeIndex returns the index of the node that equals node.
func (t *nodeTable) getNodeIndex(node *wire.Node) uint64 {
	if index, isShared := t.indexesByPointer[node]; isShared {
		return index
	}
	t.scratch = disk.AppendEncoded(t.scratch[:0], node)
	return t.getIndex(t.scratch)
}

// appendCompact appends the compact form of the state whose stored form is stored.
func (t *nodeTable) appendCompact(buffer, stored []byte) []byte {
	t.references = t.references[:0]
	t.stripped = t.appendStripped(t.stripped[:0], stored, roleState)
	return append(protowire.AppendBytes(buffer, t.references), t.stripped...)
}

// appendStripped appends message without its nodes and members, which it adds to t.references.
func (t *nodeTable) appendStripped(buffer, message []byte, parent fieldRole) []byte {
	copiedOffset := 0
	for offset := 0; offset < len(message); {
		field := wire.LocateField(message, offset)
		role := getFieldRole(parent, field.Number)
		if role == roleOpaque {
			offset = field.End
			continue
		}
		buffer = append(buffer, message[copiedOffset:offset]...)
		start, value := len(buffer), message[field.ValueStart:field.End]
		switch {
		case role < roleState:
			t.references = binary.AppendUvarint(t.references, t.getIndex(value)<<nodeRoleBits|uint64(role))
		case role == roleMember:
			buffer = t.appendStripped(buffer, value, role)
			t.references, buffer = protowire.AppendBytes(t.references, buffer[start:]), buffer[:start]
		default:
			// The new length is not greater, so it fits the bytes of the old one. A varint may have leading zeros.
			buffer = t.appendStripped(append(buffer, message[offset:field.ValueStart]...), value, role)
			valueStart := start + field.ValueStart - offset
			putPaddedUvarint(buffer[start+field.TagEnd-offset:valueStart], len(buffer)-valueStart)
		}
		offset, copiedOffset = field.End, field.End
	}
	return append(buffer, message[copiedOffset:]...)
}

// putPaddedUvarint encodes value in exactly the bytes of target.
func putPaddedUvarint(target []byte, value int) {
	for index := range target {
		target[index], value = byte(value)|0x80, value>>7
	}
	target[len(target)-1] &^= 0x80
}

// stateBlock gives the messages of a state one allocation and adjacent cache lines. The decoder fills the messages that exist.
type stateBlock struct {
	state wire.ReplicaState
	recordBlock
}

type recordBlock struct {
	record         wire.Record
	configuration  wire.Configuration
	memberPointers [3]*wire.Member
	members        [3]wire.Member
}

// resetForReuse empties b, and keeps the array of the summary for the decoder.
func (b *stateBlock) resetForReuse() {
	*b = stateBlock{state: wire.ReplicaState{Summary: b.state.Summary[:0]}}
}

// decodeInto takes an empty block.
func (t *nodeTable) decodeInto(block *stateBlock, compact string) *wire.ReplicaState {
	t.scratch = append(t.scratch[:0], compact...)
	references, length := protowire.ConsumeBytes(t.scratch)
	block.state.Record, block.record.Configuration = &block.record, &block.configuration
	disk.DecodeInto(&block.state, t.scratch[length:])
	t.attachReferences(&block.recordBlock, references)
	return &block.state
}

// decodeRecord returns a new record that shares only its nodes. encoded has a configuration.
func (t *nodeTable) decodeRecord(encoded []byte) *wire.Record {
	t.references = t.references[:0]
	t.stripped = t.appendStripped(t.stripped[:0], encoded, roleRecord)
	block := &recordBlock{}
	block.record.Configuration = &block.configuration
	disk.DecodeInto(&block.record, t.stripped)
	t.attachReferences(block, t.references)
	return &block.record
}

// attachReferences undoes appendStripped.
func (t *nodeTable) attachReferences(block *recordBlock, references []byte) {
	configuration := &block.configuration
	configuration.Members = block.memberPointers[:0]
	for len(references) > 0 {
		reference, length := binary.Uvarint(references)
		references = references[length:]
		switch node := t.nodes[reference>>nodeRoleBits]; fieldRole(reference % (1 << nodeRoleBits)) {
		case roleFormerOwner:
			configuration.FormerOwners = append(configuration.FormerOwners, node)
		case roleCopyHolder:
			configuration.CopyHolders = append(configuration.CopyHolders, node)
		default:
			encoded, length := protowire.ConsumeBytes(references)
			member := block.addMember()
			disk.DecodeInto(member, encoded)
			member.Node, references = node, references[length:]
		}
	}
}

// addMember appends an empty member to the configuration of b.
func (b *recordBlock) addMember() (member *wire.Member) {
	if index := len(b.configuration.Members); index < len(b.members) {
		member = &b.members[index]
	} else {
		member = &wire.Member{}
	}
	b.configuration.Members = append(b.configuration.Members, member)
	return member
}
