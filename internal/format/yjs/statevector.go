package yjs

import (
	"fmt"
	"maps"
	"slices"
)

// StateVector maps each client to a clock below which all of its elements are known.
type StateVector map[uint64]uint64

// ParseStateVector decodes the result of Y.encodeStateVector.
func ParseStateVector(data []byte) (StateVector, error) {
	d := decoder{data: data}
	vector := d.readStateVector()
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("invalid Yjs state vector: %w", err)
	}
	return vector, nil
}

func (d *decoder) readStateVector() StateVector {
	vector := StateVector{}
	for range d.readElements {
		client, clock := d.readUint(), d.readUint()
		vector[client] = clock
	}
	return vector
}

// Encode returns the same bytes as Y.encodeStateVector.
func (v StateVector) Encode() []byte {
	buffer := appendUints(nil, uint64(len(v)))
	for _, client := range sortClients(v) {
		buffer = appendUints(buffer, client, v[client])
	}
	return buffer
}

// sortClients returns the keys in descending order, in which Yjs encodes clients.
func sortClients[Value any](byClient map[uint64]Value) []uint64 {
	clients := slices.Sorted(maps.Keys(byClient))
	slices.Reverse(clients)
	return clients
}

// SelectInsertions returns the elements of the update that vector lacks, without any deletion.
func (u *Update) SelectInsertions(vector StateVector) *Update {
	selected := &Update{}
	for _, insertion := range u.insertions {
		blocks := insertion.blocks
		if clock := vector[insertion.client]; clock > 0 {
			blocks, _ = subtractBlocks(insertion, rangeSet{{0, clock}})
		}
		if len(blocks) > 0 {
			selected.insertions = append(selected.insertions, clientBlocks{insertion.client, blocks})
		}
	}
	return selected
}

// GetEndClocks returns the clock after the last element of each client that inserts in the update.
func (u *Update) GetEndClocks() StateVector {
	vector := make(StateVector, len(u.insertions))
	for _, insertion := range u.insertions {
		vector[insertion.client] = insertion.blocks[len(insertion.blocks)-1].end
	}
	return vector
}
