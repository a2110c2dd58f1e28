// Package knownbug marks tests that show an open bug. docs/reference/known-issues.md lists each of them.
package knownbug

import "testing"

// ExpectFailure takes the result of a check for a bug's symptom, and fails the test if that is nil, so
// that a fix also removes the mark. A failed set-up is no symptom: report it through t.
func ExpectFailure(t testing.TB, symptom error) {
	t.Helper()
	if symptom == nil {
		t.Fatal("the known bug did not appear: make this a regression test, and remove the bug from docs/reference/known-issues.md")
	}
	t.Logf("expected failure: %v", symptom)
}
