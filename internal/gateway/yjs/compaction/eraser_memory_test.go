package compaction_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/gateway/step"
	"github.com/bivane/fabric/internal/serving/service/servicetest"
)

func TestCheckForDeletedContentNeedsNoMemoryForAnEncoding(t *testing.T) {
	const documentBytes = 8 << 20
	loop, fabric := capacitytest.NewLoop(), servicetest.New(t)
	handler := newRequestHandler(loop, fabric)
	update := yjstest.EncodeInsertion(1, 0, strings.Repeat("x", documentBytes))
	_, failure := handler.StoreUpdate(t.Context(), httpapi.Target{DocumentID: documentID}, update)
	require.Nil(t, failure)
	fabric.AddFlags(documentID, wire.FlagYjs)
	loop.SetMemory(documentBytes*5/4, 0)
	response, failure := step.Submit(t.Context(), handler.ClientService(), documentID, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{}}})
	require.Nil(t, failure)
	require.Len(t, response.Page.Edits[0].Data, len(update))
}
