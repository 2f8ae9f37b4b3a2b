# A complete invalid line that began with `{` cost a followed log's round

**Found by** an independent model, testing `send`.

**How it showed.** One line such as `{"type":"debug"},`, `{"type":"debug"} # comment` or `{main} configuration reloaded` excluded 6 of 6 relays, with the cause "a writer has left an incomplete line".

**Cause.** `isTorn` took every line that began with `{` and did not end with `}` for a partial write.

**Fix.** Such a line is torn only if one of its braces may begin an event that was cut. That excludes a brace that is closed before any quote, and a valid object before a separator or an indented comment. Text of the first kind is no event for `event_count` either.

**Not chosen.** Accepting every line that is no prefix of a JSON object would hide a cut event that another writer's text continues, as in `{"type":"a",panic: out of memory`.

**Cost.** Other text after a whole event still costs the round, because a cut just before the newline gives the same bytes. After such a cut, a next line that itself begins with a separator or an indented comment now only has the event rejected.

**Test.** `TestCompleteInvalidLineIsTornOnlyWithAPartOfAnEvent`, `TestTextThatBeginsWithABraceIsNotInTheEventCount`.
