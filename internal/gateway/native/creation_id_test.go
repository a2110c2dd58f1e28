package native

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
)

func TestCreationIDBecomesTheRequestID(t *testing.T) {
	create := &protocol.Request_Create{Create: &protocol.Create{CreationId: new(uint64(7))}}
	converted, _, failure := convertRequest(&protocol.Request{DocumentId: "notes", Operation: create})
	require.Nil(t, failure)
	require.EqualValues(t, 7, converted.RequestId)
}
