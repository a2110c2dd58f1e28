package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyOfADiskReplacesItsOriginalAtAnotherAddress(t *testing.T) {
	s := newScript(t)
	original := s.getNode("B")
	clone := s.cloneNode(original)
	s.writeAt("A")
	s.destroyNode(original)
	clone.Start()
	s.healAndVerify()
	require.Same(t, clone, s.getNamedNode(original.Self.Name))
}
