package overlay_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/overlay"
)

func TestIsEligible(t *testing.T) {
	t.Parallel()
	self := &wire.Node{Name: "paris-1"}
	holders, otherHolders := []*wire.Member{{Node: self}}, []*wire.Member{{Node: &wire.Node{Name: "paris-2"}}}
	hasRefusedSize := func(node *wire.Node) bool { return node == self }
	for name, test := range map[string]struct {
		node        overlay.Node
		constraints overlay.Constraints
		expected    bool
	}{
		"healthy":                      {expected: true},
		"impaired":                     {node: overlay.Node{Health: overlay.Health{Impairment: overlay.Impairment{IsUnstable: true}}}, expected: true},
		"draining":                     {node: overlay.Node{Draining: true}},
		"draining holder":              {node: overlay.Node{Draining: true}, constraints: overlay.Constraints{Holders: holders}},
		"full":                         {node: overlay.Node{Full: true}},
		"full holder":                  {node: overlay.Node{Full: true}, constraints: overlay.Constraints{Holders: holders}, expected: true},
		"full at the site of a holder": {node: overlay.Node{Full: true}, constraints: overlay.Constraints{Holders: otherHolders}},
		"size refused":                 {constraints: overlay.Constraints{HasRefusedSize: hasRefusedSize}},
		"size refused by a holder":     {constraints: overlay.Constraints{HasRefusedSize: hasRefusedSize, Holders: holders}, expected: true},
	} {
		test.node.Node = self
		assert.Equal(t, test.expected, overlay.IsEligible(test.constraints, &test.node), name)
	}
}
