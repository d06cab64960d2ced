//! SQL over one snapshot of a tree.

use arrow_array::RecordBatch;
use arrow_ipc::reader::StreamReader;
use arrow_schema::SchemaRef;
use http::Method;
use rootline_protocol::sql::{CAVEATS_KEY, Caveats, JsonAnswer};
use rootline_protocol::{Format, Result, reply};

use crate::Client;
use crate::across::not_whole;
use crate::client::on_tree;
use crate::transport::{Reply, Request};

/// A query's whole answer.
#[derive(Clone, Debug)]
pub struct SqlAnswer {
    pub schema: SchemaRef,
    pub batches: Vec<RecordBatch>,
    pub caveats: Caveats,
}

impl Client {
    /// Answers one `SELECT` over the tables `nodes`, `events`, `path_to(ID)` and `under(ID)`.
    pub async fn sql(&self, tree: &str, query: &str) -> Result<SqlAnswer> {
        let request = Request { accepted: Format::Arrow, ..request(tree, query)? };
        let read = |reply: Reply| async { SqlAnswer::decode(&reply.bytes().await?) };
        self.transport.call(&request, read).await.result
    }

    /// The same, with each value as JSON.
    pub async fn sql_as_json(&self, tree: &str, query: &str) -> Result<JsonAnswer> {
        self.json(request(tree, query)?).await
    }
}

fn request(tree: &str, query: &str) -> Result<Request> {
    Ok(Request { body: query.to_owned().into(), is_sql: true, ..on_tree(Method::POST, tree, "/sql")? })
}

impl SqlAnswer {
    fn decode(stream: &[u8]) -> Result<SqlAnswer> {
        // Arrow's reader takes a stream without it for whole.
        if !stream.ends_with(&reply::closing(Format::Arrow)) {
            return Err(not_whole("it lacks its end"));
        }
        let reader = StreamReader::try_new(stream, None).map_err(not_whole)?;
        let schema = reader.schema();
        let caveats = schema.metadata.get(CAVEATS_KEY).ok_or_else(|| not_whole("it is no answer to SQL"))?;
        let caveats = serde_json::from_str(caveats).map_err(not_whole)?;
        Ok(SqlAnswer { batches: reader.collect::<Result<_, _>>().map_err(not_whole)?, schema, caveats })
    }
}
