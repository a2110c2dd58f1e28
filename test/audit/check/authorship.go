package check

import (
	"cmp"
	"maps"
	"slices"

	"github.com/bivane/fabric/test/audit/history"
)

// checkAuthorship requires that a client_id belongs to the first subject that appends with it.
func (d *document) checkAuthorship() {
	owners := map[string]string{}
	for _, seq := range slices.Sorted(maps.Keys(d.log)) {
		entry := d.log[seq]
		if attempts := d.attempts[entry.editKey]; entry.clientID != "" && attempts != nil {
			owners[entry.clientID] = cmp.Or(owners[entry.clientID], attempts[0].Subject)
		}
	}
	for _, event := range d.events {
		isTaken := event.GetCode() == "client_id_taken"
		if owner := owners[event.ClientID]; isTaken || event.Kind == history.Append && event.Error == nil && event.Subject != "" && owner != "" {
			d.expectTrue(isTaken == (owner != "" && owner != event.Subject), "API client_id_taken", event, "the client_id belongs to %q", owner)
		}
	}
}

func (d *document) checkSubjects(page *history.Event) {
	for _, edit := range page.Edits {
		if attempts := d.attempts[d.identifyEdit(edit)]; attempts != nil {
			d.expectTrue(edit.Subject == attempts[0].Subject, "API subject", page,
				"seq %d has the subject %q, and was sent by %q", edit.Seq, edit.Subject, attempts[0].Subject)
		}
	}
}
