package yjs

// integrator finds the elements that Yjs would apply, and not keep pending for a missing dependency. The
// document must not change while it is in use.
type integrator struct {
	document *Document
	// isWaiting is set while a client is on the stack, and stays set if its dependency is missing.
	isWaiting map[uint64]bool

	// The remaining fields are nil unless the document is extended. Without them, clientState.integrated has the results.
	stored *integrator
	// assumed holds further elements that count as integrated, and clocks the results.
	assumed, clocks StateVector
	added           map[uint64][]block
}

func newIntegrator(d *Document) *integrator {
	return &integrator{document: d, isWaiting: map[uint64]bool{}}
}

// newExtendedIntegrator considers the elements below vector and those of update too.
func newExtendedIntegrator(d *Document, vector StateVector, update *Update) *integrator {
	g := newIntegrator(d)
	g.stored, g.assumed, g.clocks, g.added = newIntegrator(d), vector, StateVector{}, map[uint64][]block{}
	for _, insertion := range update.insertions {
		g.added[insertion.client] = insertion.blocks
	}
	return g
}

// getClock returns the end of the elements of client that are known to be integrated.
func (g *integrator) getClock(client uint64) uint64 {
	if g.stored == nil {
		return g.document.getClient(client).integrated
	}
	clock, found := g.clocks[client]
	if !found {
		clock = max(g.assumed[client], g.stored.integrateStored(client))
		g.clocks[client] = clock
	}
	return clock
}

func (g *integrator) setClock(client, clock uint64) {
	if g.stored == nil {
		g.document.clients[client].integrated = clock
	} else {
		g.clocks[client] = clock
	}
}

func (g *integrator) isMissing(id itemID) bool { return id.clock >= g.getClock(id.client) }

func (g *integrator) findBlock(id itemID) (_ block, found bool) {
	state := g.document.getClient(id.client)
	state.sortBlocks()
	for _, blocks := range [...][]block{state.blocks, g.added[id.client]} {
		if index := searchBlocks(blocks, id.clock); index < len(blocks) && blocks[index].start <= id.clock {
			return blocks[index], true
		}
	}
	return block{}, false
}

// integrateElement reports whether Yjs would apply the element id.
func (g *integrator) integrateElement(id itemID) bool {
	if !g.isMissing(id) || g.isWaiting[id.client] {
		return !g.isMissing(id)
	}
	for stack := []itemID{id}; len(stack) > 0; {
		required := stack[len(stack)-1]
		if g.isWaiting[required.client] = g.isMissing(required); !g.isWaiting[required.client] {
			stack = stack[:len(stack)-1]
			continue
		}
		next, found := g.findBlock(itemID{required.client, g.getClock(required.client)})
		if !found {
			return false
		}
		switch missing, isMissing := next.findDependency(g.isMissing); {
		case !isMissing:
			g.setClock(required.client, next.end)
		case g.isWaiting[missing.client]:
			return false
		default:
			stack = append(stack, missing)
		}
	}
	return true
}

// integrateStored returns the end of the elements of client that Yjs would apply.
func (g *integrator) integrateStored(client uint64) uint64 {
	if inserted := g.document.getClient(client).inserted; len(inserted) > 0 {
		g.integrateElement(itemID{client, inserted[len(inserted)-1].end - 1})
	}
	return g.getClock(client)
}

// getIntegratedVector returns the state vector of a client that has loaded the document.
func (d *Document) getIntegratedVector() StateVector {
	vector, g := make(StateVector, len(d.clients)), newIntegrator(d)
	for client := range d.clients {
		vector[client] = g.integrateStored(client)
	}
	return vector
}
