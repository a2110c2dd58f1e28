package yjs

// mergerFanIn is the number of updates that each level of an updateMerger takes.
const mergerFanIn = 128

// updateMerger merges any number of updates, and keeps their deleted content. Document.Apply moves all ID ranges
// above those that it adds, so one Document would take quadratic time for updates with descending clocks.
// Here a level passes its content to the next one, which has the earlier updates, after mergerFanIn additions.
type updateMerger struct{ levels []*mergerLevel }

type mergerLevel struct {
	document    Document
	updateCount int
}

func (m *updateMerger) addUpdate(update *Update) {
	for index := 0; ; index++ {
		if index == len(m.levels) {
			m.levels = append(m.levels, &mergerLevel{document: Document{KeepsDeleted: true}})
		}
		level := m.levels[index]
		level.document.Apply(update)
		if level.updateCount++; level.updateCount < mergerFanIn {
			return
		}
		update = level.document.toUpdate()
		*level = mergerLevel{document: Document{KeepsDeleted: true}}
	}
}

// encodeMerge returns one update with the effect of all. It ends the use of the merger.
func (m *updateMerger) encodeMerge() []byte {
	merged := &Document{}
	for _, level := range m.levels {
		level.document.Apply(merged.toUpdate())
		merged = &level.document
	}
	return merged.EncodeDifference(nil)
}

// toUpdate returns the whole document, which must not change afterwards.
func (d *Document) toUpdate() *Update {
	clients := sortClients(d.clients)
	update := &Update{deletions: d.listDeletions(clients)}
	for _, client := range clients {
		if state := d.clients[client]; len(state.blocks) > 0 {
			state.sortBlocks()
			update.insertions = append(update.insertions, clientBlocks{client, state.blocks})
		}
	}
	return update
}
