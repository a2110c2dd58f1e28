package mailbox_test

import (
	"testing"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/mailbox"
	"github.com/bivane/fabric/internal/serving/service"
)

func TestWaitInTheSocketCountsTowardTheDeadline(t *testing.T) {
	f := newFixture(t)
	opened := f.mailbox.Open(service.OpenOptions{DocumentID: "edited", Elapsed: 2 * time.Second}, f)
	opened.Append(&wire.Append{FirstClientSeq: 1, Edits: [][]byte{nil}, ElapsedMs: 2000}, f.handleResponse)
	opened.Append(&wire.Append{FirstClientSeq: 2, Edits: [][]byte{nil}, ElapsedMs: uint32(mailbox.MaxWait.Milliseconds())}, f.handleResponse)
	request := wire.NewLocateRequest()
	request.SetElapsed(700 * time.Millisecond)
	f.mailbox.Submit("read", request, f.handleResponse)
	f.requireCalls(10*time.Millisecond, "open edited after 2010 ms", "append 1 after 2010 ms", "ERROR_CODE_OVERLOADED", "submit read after 710 ms")
}
