package yjs

// Upper bounds on the encoded size of an update's framing.
const (
	maxVarintBytes        = 8
	maxUpdateHeaderBytes  = 2 * maxVarintBytes
	maxSectionHeaderBytes = 3 * maxVarintBytes
	maxSkipBytes          = 1 + maxVarintBytes
	maxRangeBytes         = 2 * maxVarintBytes
)

// Split encodes the update as several whose union it is, with the deletions last. Only a part that
// consists of a single struct can exceed maxBytes.
func (u *Update) Split(maxBytes int) (parts [][]byte) {
	if encoded := u.Encode(); len(encoded) <= maxBytes {
		return [][]byte{encoded}
	}
	part, partBytes := &Update{}, maxUpdateHeaderBytes
	// reserveBytes starts a new part if necessary, and reports whether the entry needs a new section.
	reserveBytes := func(byteCount int, startsSection bool) bool {
		if !part.IsEmpty() && partBytes+maxSectionHeaderBytes+byteCount > maxBytes {
			parts = append(parts, part.Encode())
			part = &Update{}
			partBytes = maxUpdateHeaderBytes
			startsSection = true
		}
		partBytes += byteCount
		if startsSection {
			partBytes += maxSectionHeaderBytes
		}
		return startsSection
	}
	for _, insertion := range u.insertions {
		for index, next := range insertion.blocks {
			if reserveBytes(maxSkipBytes+len(next.encoded), index == 0) {
				part.insertions = append(part.insertions, clientBlocks{client: insertion.client})
			}
			section := &part.insertions[len(part.insertions)-1]
			section.blocks = append(section.blocks, next)
		}
	}
	for _, deletion := range u.deletions {
		for index, next := range deletion.ranges {
			if reserveBytes(maxRangeBytes, index == 0) {
				part.deletions = append(part.deletions, clientRanges{client: deletion.client})
			}
			section := &part.deletions[len(part.deletions)-1]
			section.ranges = append(section.ranges, next)
		}
	}
	return append(parts, part.Encode())
}
