package yjs

import (
	"bytes"
	"slices"
	"unicode/utf16"
	"unicode/utf8"
)

// HasConflict reports whether the document has other content than update under one of its IDs, as when two
// Y.Docs have used one client ID. Yjs would keep the first content, and attach the rest of update to it.
func (d *Document) HasConflict(update *Update) bool {
	deletions := update.getDeletionsByClient()
	for _, insertion := range update.insertions {
		if state := d.clients[insertion.client]; state != nil && state.hasConflict(insertion, deletions[insertion.client]) {
			return true
		}
	}
	return false
}

// IsMisrepresentedBy reports whether a reader of snapshot alone would get other content under an ID of the document than a
// reader of both: snapshot has a conflict, or only a tombstone for an element that neither of them deletes.
func (d *Document) IsMisrepresentedBy(snapshot *Update) bool {
	unlisted, deletions := &Update{}, snapshot.getDeletionsByClient()
	for _, insertion := range snapshot.insertions {
		tombstones := insertion.listTombstones().subtractSet(deletions[insertion.client])
		if stored := tombstones.subtractSet(d.getClient(insertion.client).inserted.subtractFromSet(tombstones)); len(stored) > 0 {
			unlisted.deletions = append(unlisted.deletions, clientRanges{insertion.client, stored})
		}
	}
	return d.HasConflict(snapshot) || d.IsChangedBy(unlisted)
}

// hasConflict takes the ranges that the update of insertion deletes.
func (s *clientState) hasConflict(insertion clientBlocks, deleted rangeSet) bool {
	s.sortBlocks()
	var stored, added blockSlicer
	for storedIndex, addedIndex := 0, 0; storedIndex < len(s.blocks) && addedIndex < len(insertion.blocks); {
		storedBlock, addedBlock := s.blocks[storedIndex], insertion.blocks[addedIndex]
		if storedBlock.end <= addedBlock.end {
			storedIndex++
		} else {
			addedIndex++
		}
		common := clockRange{max(storedBlock.start, addedBlock.start), min(storedBlock.end, addedBlock.end)}
		if common.start >= common.end {
			continue
		}
		if stored.source.clockRange != storedBlock.clockRange {
			stored = newBlockSlicer(insertion.client, storedBlock)
		}
		if added.source.clockRange != addedBlock.clockRange {
			added = newBlockSlicer(insertion.client, addedBlock)
		}
		for outer, isDeleted := range s.deleted.getSet().partitionRange(common) {
			for part, isDeletedByUpdate := range deleted.partitionRange(outer) {
				if first, second := stored.sliceItem(part), added.sliceItem(part); !isSameItem(&first, &second, isDeleted || isDeletedByUpdate) {
					return true
				}
			}
		}
	}
	return false
}

// isSameItem compares what two encodings of the same clocks both retain. An application may have modified a
// value before it deleted it, so with isDeleted only text and shared types are compared.
func isSameItem(first, second *item, isDeleted bool) bool {
	const originFlags = flagOrigin | flagRightOrigin
	switch {
	case first.kind == kindGC || second.kind == kindGC:
		return true
	case first.flags&originFlags != second.flags&originFlags, first.origin != second.origin,
		first.rightOrigin != second.rightOrigin, !bytes.Equal(first.encodedParent, second.encodedParent):
		return false
	case first.kind == kindDeleted || second.kind == kindDeleted:
		return true
	case first.kind != second.kind:
		return false
	case bytes.Equal(first.payload, second.payload):
		return true
	case first.kind == kindString:
		return slices.EqualFunc(encodeUTF16(first.payload), encodeUTF16(second.payload), isSameCodeUnit)
	case first.kind == kindType:
		return false
	default:
		return isDeleted || haveSameValues(first, second)
	}
}

// haveSameValues compares the decoded payloads of two items of one kind and length.
func haveSameValues(firstItem, secondItem *item) bool {
	first, second := &decoder{data: firstItem.payload}, &decoder{data: secondItem.payload}
	hashValue := (*decoder).hashJSON
	switch firstItem.kind {
	case kindDocument:
		return bytes.Equal(first.readBytes(), second.readBytes()) && haveSameOptions(first, second)
	case kindFormat:
		return bytes.Equal(first.readBytes(), second.readBytes()) && first.hashJSON() == second.hashJSON()
	case kindAny:
		hashValue = (*decoder).hashAny
	case kindJSON, kindEmbed:
	default:
		return false
	}
	for range firstItem.getLength() {
		if hashValue(first) != hashValue(second) {
			return false
		}
	}
	return true
}

// haveSameOptions compares the options of two subdocuments. Yjs omits defaults and the options of yrs, and
// yrs omits "meta".
func haveSameOptions(first, second *decoder) bool {
	readOptions := func(d *decoder) (flags [2]bool, meta valueHash, hasMeta bool) {
		d.readUint8()
		fields := d.hashFields()
		keepsDeleted := fields[hashString("gc")] == hashConstant(tagFalse)
		isAutoLoaded := fields[hashString("autoLoad")] == hashConstant(tagTrue)
		meta, hasMeta = fields[hashString("meta")]
		return [2]bool{keepsDeleted, isAutoLoaded}, meta, hasMeta
	}
	firstFlags, firstMeta, firstHasMeta := readOptions(first)
	secondFlags, secondMeta, secondHasMeta := readOptions(second)
	return firstFlags == secondFlags && (!firstHasMeta || !secondHasMeta || firstMeta == secondMeta)
}

// isSameCodeUnit accepts U+FFFD for a surrogate, because Yjs replaces both halves of a divided pair with it.
func isSameCodeUnit(first, second uint16) bool {
	return first == second || max(first, second) == utf8.RuneError && utf16.IsSurrogate(rune(min(first, second)))
}

func encodeUTF16(text []byte) []uint16 {
	codeUnits := make([]uint16, 0, countUTF16Units(text))
	for _, character := range string(text) {
		codeUnits = utf16.AppendRune(codeUnits, character)
	}
	return codeUnits
}
