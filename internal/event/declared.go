package event

const undeclaredTypeWarning = "an event's type is neither measured nor among the event_types of the relay's config.toml, so the event adds nothing"

// DeclareTypes makes CountEvent warn of each unused type that is not among eventTypes. It precedes the first CountEvent.
func (c *Classifier) DeclareTypes(eventTypes []string) {
	for _, eventType := range eventTypes {
		c.declaredTypes.addName(eventType)
	}
}

// checkDeclared changes no counter, because no user_bound limits the events of an unused type.
func (c *Classifier) checkDeclared(line []byte, eventType *fieldValue, warn func(cause string)) {
	if warn != nil && len(c.declaredTypes.names) > 0 && c.declaredTypes.findText(line[eventType.start:eventType.end], eventType.kind) < 0 {
		warn(undeclaredTypeWarning)
	}
}
