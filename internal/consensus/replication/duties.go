package replication

// DutyHolder is a StateMachine whose owner has background work after each change. Package duty schedules that work.
type DutyHolder interface {
	// GetSettledDuties returns the fields of wire.ReplicaState with those names, for the applied state.
	GetSettledDuties() (mask uint32, generation uint64)
	// PrepareClose starts the work of an idle owner, and reports whether the group may close now.
	PrepareClose() bool
}

func (r *Replica) prepareClose() bool {
	holder, hasDuties := r.applier.machine.(DutyHolder)
	return !hasDuties || !r.IsOwner() || holder.PrepareClose()
}

// UpdateSettledDuties writes a checkpoint with the state machine loaded. A transfer or a replay may have left the stored duties out of date.
func (r *Replica) UpdateSettledDuties() {
	r.TryRead(func() {
		r.StateMachine()
		r.applier.writeCheckpoint()
	})
}
