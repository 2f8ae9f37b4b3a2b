# A complete invalid line that began with `{` cost a followed log's round

**Found by** an independent model, testing `send`.

**How it showed.** One line such as `{"type":"debug"},`, `{"type":"debug"} # comment` or `{main} configuration reloaded` excluded 6 of 6 relays, with the cause "a writer has left an incomplete line".

**Cause.** `isTorn` took every line that began with `{` and did not end with `}` for a partial write.

**Fix.** Such a line is torn only if one of its braces may begin an event that was cut. That excludes a brace that is closed before any quote. Such text is no event for `event_count` either.

**Not chosen.** Accepting every line that is no prefix of a JSON object would hide a cut event that another writer's text continues, as in `{"type":"a",panic: out of memory`. A first version accepted a separator or an indented comment after a valid object. It was withdrawn, because it hid an event that was cut just before its newline and continued by such a line.

**Cost.** A comma, a comment or other text after a whole event still costs the round, because a cut just before the newline gives the same bytes.

**Test.** `TestCompleteInvalidLineIsTornOnlyWithAPartOfAnEvent`, `TestTextThatBeginsWithABraceIsNotInTheEventCount`.
