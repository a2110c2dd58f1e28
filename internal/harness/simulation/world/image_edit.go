package world

import "github.com/bivane/fabric/internal/storage/memory"

// EditCopy returns a copy of the image with the writes of edit.
func (i Image) EditCopy(edit func(*memory.Store)) Image {
	edited := i.store.Clone(0, func(uint64) {})
	edit(edited)
	edited.Commit(1)
	edited.CompleteSync(1)
	return Image{edited}
}
