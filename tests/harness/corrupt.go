package harness

const (
	// recordHeaderSize is that of a TLS record, and of the preface of a resumed connection. Its last
	// two bytes are the payload's length, big endian.
	recordHeaderSize = 5
	// lengthBit, in the first byte of a length under 8 KiB, gives a length that TLS still accepts.
	lengthBit = 0x20
	// serverHandshakeRecordCount is the number of records from ServerHello to Finished.
	serverHandshakeRecordCount = 7
)

// recordCorrupter follows the record boundaries in one direction of a connection.
type recordCorrupter struct {
	// offset is that of the next byte in the current record, and payloadLength that record's original length.
	offset, payloadLength int
	recordIndex           int
}

// corruptBytes advances over data, and flips the bits that the modes select.
func (c *recordCorrupter) corruptBytes(data []byte, senderMode, receiverMode LinkMode) (flipCount int64) {
	for index, value := range data {
		switch c.offset {
		case recordHeaderSize - 2:
			c.payloadLength = int(value) << 8
			if c.shouldCorruptLength(senderMode, receiverMode) && value < lengthBit {
				data[index] ^= lengthBit
				flipCount++
			}
		case recordHeaderSize - 1:
			c.payloadLength |= int(value)
		case recordHeaderSize:
			if senderMode == LinkCorruptPayloads {
				data[index] ^= 1
				flipCount++
			}
		}
		if c.offset++; c.offset == recordHeaderSize+c.payloadLength {
			c.offset = 0
			c.recordIndex++
		}
	}
	return flipCount
}

func (c *recordCorrupter) shouldCorruptLength(senderMode, receiverMode LinkMode) bool {
	return senderMode == LinkCorruptLengths || receiverMode == LinkCorruptInboundLengths ||
		(receiverMode == LinkCorruptResponseLengths && c.recordIndex >= serverHandshakeRecordCount)
}
