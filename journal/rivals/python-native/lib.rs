//! Python calls these through `ctypes`, and takes the result by Arrow's C stream interface.

use std::io::Read;

use arrow_array::ffi_stream::FFI_ArrowArrayStream;
use arrow_array::{RecordBatch, RecordBatchIterator};
use bytes::Bytes;
use rootline_protocol::{Format, reply};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const THREADS: usize = 5;

fn export(batches: Vec<RecordBatch>) -> FFI_ArrowArrayStream {
    let schema = batches[0].schema();
    FFI_ArrowArrayStream::new(Box::new(RecordBatchIterator::new(batches.into_iter().map(Ok), schema)))
}

/// The Rust client's decoder, for standard Arrow or the compact form.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn shared(
    body: *const u8,
    length: usize,
    is_compact: bool,
    out: *mut FFI_ArrowArrayStream,
) {
    let body = Bytes::from_static(unsafe { std::slice::from_raw_parts(body, length) });
    let rows = reply::decode(if is_compact { Format::Compact } else { Format::Arrow }, body).unwrap();
    unsafe { out.write(export(vec![rows.to_record_batch()])) }
}

/// arrow-rs alone, with the record batches dealt out to threads.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn threaded(body: *const u8, length: usize, _: bool, out: *mut FFI_ArrowArrayStream) {
    let (mut rest, mut messages) = (unsafe { std::slice::from_raw_parts(body, length) }, Vec::new());
    while rest.len() > 8 {
        let length = reply::arrow_message_length(rest).unwrap().unwrap();
        messages.push(rest.split_off(..length).unwrap());
    }
    let decoded: Vec<_> = messages[1..].iter().map(|_| std::sync::OnceLock::new()).collect();
    let next = std::sync::atomic::AtomicUsize::new(0);
    let work = || {
        loop {
            let number = next.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
            let Some(message) = messages.get(number + 1) else { return };
            let reader = arrow_ipc::reader::StreamReader::try_new(messages[0].chain(*message), None).unwrap();
            _ = decoded[number].set(unsafe { reader.with_skip_validation(true) }.next().unwrap().unwrap());
        }
    };
    std::thread::scope(|scope| (0..THREADS).for_each(|_| drop(scope.spawn(work))));
    unsafe { out.write(export(decoded.into_iter().filter_map(|batch| batch.into_inner()).collect())) }
}
