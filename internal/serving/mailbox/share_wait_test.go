package mailbox_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/serving/service"
)

func TestCallsCarryTheirWaitForTheShare(t *testing.T) {
	const tenant = 7
	f := newFixture(t)
	f.mailbox.Admission.AwaitShare(tenant, admission.Edit, time.Microsecond, func() {})
	edits, request := &wire.Append{FirstClientSeq: 1, Edits: [][]byte{nil}, ElapsedMs: 10}, wire.NewLocateRequest()
	request.Tenant, request.ElapsedMs = tenant, 10
	f.mailbox.Open(service.OpenOptions{DocumentID: "edited", Tenant: tenant}, f).Append(edits, f.handleResponse)
	f.mailbox.Submit("read", request, f.handleResponse)
	f.requireCalls(0)
	f.now += 30 * time.Millisecond
	f.mailbox.Admission.RunTurn(func() {})
	require.Equal(t, []uint32{40, 30, 40, 30}, []uint32{edits.ElapsedMs, edits.ShareWaitMs, request.ElapsedMs, request.ShareWaitMs})
}
