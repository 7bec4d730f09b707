package fleet

// Encode returns the file in which the backup store keeps an override.
func (o Override) Encode() ([]byte, error) { return encodeStored(o, Version01) }

// ParseOverride reads that file.
func ParseOverride(text []byte) (Override, error) {
	return parseStored[Override]("the copy of an override", text)
}
