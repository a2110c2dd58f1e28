package storage

// MeasureSpace returns when the reserve has the size that the store's present content requires.
func (s *Store) MeasureSpace() error { return s.space.measureSpace() }
