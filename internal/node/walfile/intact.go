package walfile

// EachIntact visits every record that passes its checksum.
func (m Dir) EachIntact(visit func(Record) error) error {
	names, err := m.Segments()
	if err != nil {
		return err
	}
	buffer := make([]byte, 0, ScanBuffer)
	for _, name := range names {
		s, err := m.OpenSegment(name, buffer)
		if err != nil {
			return err
		}
		for more := true; more && err == nil; {
			if err = s.Each(visit); err == nil {
				more, err = s.resume()
			}
		}
		Release(s.File)
		if err != nil {
			return err
		}
	}
	return nil
}

// resume moves past damage of any length. Each checksum continues the one before, so the first frame
// after a long hole can't be checked, and only gives the next its start.
func (s *segment) resume() (bool, error) {
	if skipped, _, err := s.skipBad(); skipped || err != nil {
		return skipped, err
	}
	for at := s.Offset + WordBytes; ; at += WordBytes {
		if b, err := s.peek(at, WordBytes); err != nil || len(b) < WordBytes {
			return false, err
		} else if AllZero(b) {
			continue
		}
		if f, err := s.frameAt(at); err != nil {
			return false, err
		} else if f.framed {
			s.Offset, s.crc = at+f.size, f.head.crc
			return true, nil
		}
	}
}
