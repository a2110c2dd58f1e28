package node

import (
	"net/http"
	"sync"
	"time"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/security/auth"
)

// bulkAuditInterval separates the log lines of one subject's backup or restore, which makes a call for each document.
const bulkAuditInterval = time.Minute

// bulkAudit holds the actions and subjects that have been logged since startedAt. It is safe for concurrent use.
type bulkAudit struct {
	mutex     sync.Mutex
	startedAt time.Time
	logged    map[[2]string]bool
}

func (a *bulkAudit) shouldLog(action, subject string) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if time.Since(a.startedAt) >= bulkAuditInterval {
		a.startedAt, a.logged = time.Now(), map[[2]string]bool{}
	}
	key := [2]string{action, subject}
	wasLogged := a.logged[key]
	a.logged[key] = true
	return !wasLogged
}

func (n *node) auditMaintenance(r *http.Request, call *wire.MaintenanceCall, result *wire.MaintenanceResult) {
	action, subject, isBulk := "", auth.GetSubject(r.Context()), false
	switch request := call.GetRequest(); {
	case result.Diagnosis.GetCondition() == wire.Condition_CONDITION_REVIVED:
		action = "revive"
	case call.GetSalvage().GetDiscard():
		action = "discard"
	case call.GetSalvage() != nil:
		action, isBulk = "salvage", true
	case request.GetRestore() != nil || request.GetDelete() != nil:
		action, isBulk = "restore", true
	case request.GetRead() != nil:
		action, isBulk = "backup", true
	default:
		return
	}
	target := call.Key
	if location.IsValidKey(call.Key) && !location.IsShardKey(call.Key) {
		target = location.DocumentID(call.Key)
	} else if target != "" {
		target = "home shard " + target[1:]
	}
	if !isBulk || n.bulkAudit.shouldLog(action, subject) {
		auth.LogAction(n.logger, action, subject, target, "address", r.RemoteAddr)
	}
}
