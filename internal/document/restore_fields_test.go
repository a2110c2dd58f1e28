package document

import (
	"testing"

	"github.com/bivane/fabric/internal/format/wire/wiretest"
)

func TestStoredPartKeepsEveryFieldOfItsIdentity(t *testing.T) {
	wiretest.RequireCopiedFields(t, copyWithoutPart, "part", "replaced_run_id", "is_query")
}
