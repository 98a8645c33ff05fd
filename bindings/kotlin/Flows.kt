// What Kotlin has beside the generated calls.

package instep

import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.flow

/** A query's result, and again whenever it changes. `params` is a JSON array. */
fun AsyncSpace.watch(sql: String, params: String = "[]"): Flow<QueryResult> = flow {
    liveQuery(sql, params).use { results ->
        var last: QueryResult? = null
        while (true) emit(results.next(last?.next).also { last = it })
    }
}

/** The events after `cursor`, by default those after this call. */
fun AsyncSpace.watchEvents(cursor: String = eventCursor()): Flow<Event> = flow {
    var after = cursor
    while (true) {
        val page = events(after)
        page.events.forEach { emit(it) }
        after = page.cursor
    }
}
