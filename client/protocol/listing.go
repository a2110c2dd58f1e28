package protocol

import "time"

// ChangePollInterval separates the polls of a consumer that has caught up. Each poll asks every home shard.
const ChangePollInterval = 2 * time.Second

// ListedDocumentJSON is the form of a ListedDocument in HTTP and in the output of commands.
type ListedDocumentJSON struct {
	ID        string `json:"id"`
	Seq       uint64 `json:"seq"`
	SizeBytes uint64 `json:"size_bytes"`
	UpdatedAt string `json:"updated_at,omitempty"`
}

// ToJSON returns the JSON form of d.
func (d *ListedDocument) ToJSON() ListedDocumentJSON {
	return ListedDocumentJSON{ID: d.Id, Seq: d.Seq, SizeBytes: d.SizeBytes, UpdatedAt: FormatTime(d.UpdatedAtMs)}
}

// ChangePageJSON is the form of a ChangePage in HTTP and in the output of commands.
type ChangePageJSON struct {
	Changes []ChangeJSON `json:"changes"`
	Cursor  string       `json:"cursor"`
	More    bool         `json:"more"`
}

// ChangeJSON is the form of a Change in a ChangePageJSON.
type ChangeJSON struct {
	ID        string `json:"id"`
	Seq       uint64 `json:"seq"`
	HistoryID uint64 `json:"history_id"`
	Deleted   bool   `json:"deleted"`
}

// ToJSON returns the JSON form of p.
func (p *ChangePage) ToJSON() ChangePageJSON {
	converted := ChangePageJSON{Changes: []ChangeJSON{}, Cursor: p.Cursor, More: p.More}
	for _, change := range p.Changes {
		converted.Changes = append(converted.Changes, ChangeJSON{ID: change.Id, Seq: change.Seq, HistoryID: change.HistoryId, Deleted: change.Deleted})
	}
	return converted
}
