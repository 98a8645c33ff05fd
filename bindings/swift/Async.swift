
// What Swift has beside the generated calls. `bindings/generate` adds this to their file.

extension AsyncSpace {
    /// A query's result, and again whenever it changes. `params` is a JSON array.
    public func watch(sql: String, params: String = "[]") throws -> AsyncThrowingStream<QueryResult, Swift.Error> {
        let reader = ResultReader(results: try liveQuery(sql: sql, params: params))
        return AsyncThrowingStream(unfolding: { try await reader.next() })
    }

    /// The events after `cursor`, by default those after this call.
    public func watchEvents(cursor: String? = nil) -> AsyncThrowingStream<Event, Swift.Error> {
        let reader = EventReader(space: self, cursor: cursor ?? eventCursor())
        return AsyncThrowingStream(unfolding: { try await reader.next() })
    }
}

private actor ResultReader {
    private let results: LiveResults
    private var after: String?

    init(results: LiveResults) {
        self.results = results
    }

    func next() async throws -> QueryResult {
        let result = try await results.next(after: after)
        after = result.next
        return result
    }
}

private actor EventReader {
    private let space: AsyncSpace
    private var cursor: String
    private var unread: ArraySlice<Event> = []

    init(space: AsyncSpace, cursor: String) {
        self.space = space
        self.cursor = cursor
    }

    func next() async throws -> Event {
        while unread.isEmpty {
            let page = try await space.events(cursor: cursor)
            (cursor, unread) = (page.cursor, page.events[...])
        }
        return unread.removeFirst()
    }
}

/// It is freed only once nothing can cancel it any more.
private final class RustFuture: @unchecked Sendable {
    let handle: UInt64
    let cancel: (UInt64) -> Void
    private let free: (UInt64) -> Void

    init(handle: UInt64, cancel: @escaping (UInt64) -> Void, free: @escaping (UInt64) -> Void) {
        (self.handle, self.cancel, self.free) = (handle, cancel, free)
    }

    deinit { free(handle) }
}

/// UniFFI's own takes no notice of a task's cancellation.
private func uniffiRustCallAsync<F, T>(
    rustFutureFunc: () -> UInt64,
    pollFunc: (UInt64, @escaping UniffiRustFutureContinuationCallback, UInt64) -> Void,
    completeFunc: (UInt64, UnsafeMutablePointer<RustCallStatus>) -> F,
    cancelFunc: @escaping (UInt64) -> Void,
    freeFunc: @escaping (UInt64) -> Void,
    liftFunc: (F) throws -> T,
    errorHandler: ((RustBuffer) throws -> Swift.Error)?
) async throws -> T {
    try Task.checkCancellation()
    uniffiEnsureInstepFfiInitialized()
    let future = RustFuture(handle: rustFutureFunc(), cancel: cancelFunc, free: freeFunc)
    defer { withExtendedLifetime(future) {} }
    return try await withTaskCancellationHandler {
        try await uniffiRustCallAsync(
            rustFutureFunc: { future.handle },
            pollFunc: pollFunc,
            completeFunc: completeFunc,
            freeFunc: { _ in },
            liftFunc: liftFunc,
            errorHandler: errorHandler
        )
    } onCancel: {
        // Not from here, where the task is locked: a thread of the library may be waiting to resume it.
        Task.detached { future.cancel(future.handle) }
    }
}
