package simulation

import (
	"slices"
	"strings"
)

// disabledKinds names the faults and checks that the protocol does not pass yet.
var disabledKinds = "replica_count"

func isEnabled(kind string) bool { return !slices.Contains(strings.Split(disabledKinds, ","), kind) }

func listEnabled(kinds []weighted[fault]) []weighted[fault] {
	return slices.DeleteFunc(slices.Clone(kinds), func(kind weighted[fault]) bool { return !isEnabled(kind.choice.name) })
}
