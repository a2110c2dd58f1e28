package mailbox_test

import (
	"testing"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host/admission"
)

func TestWaitInTheSocketCountsTowardTheDeadline(t *testing.T) {
	f := newFixture(t)
	f.mailbox.Admission.SetClientDelay(admission.Edit, 700*time.Millisecond)
	f.appendEdit(f.openSession("edited"), 1)
	f.mailbox.Submit("read", wire.NewLocateRequest(), f.handleResponse)
	f.requireCalls(10*time.Millisecond, "open edited after 710 ms", "append 1 after 710 ms", "submit read after 710 ms")
}
