package wire

import (
	"cmp"

	"github.com/cespare/xxhash/v2"
)

// MaxReportedPeople bounds each list of people in an Interest.
const MaxReportedPeople = 64

// ComputePersonID returns the ID, never 0, by which placement knows a token's subject, or else a client.
func ComputePersonID(subject, clientName string) uint32 {
	return max(1, uint32(xxhash.Sum64String(cmp.Or(subject, clientName))))
}
