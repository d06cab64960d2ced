//! `text->key` gives a member of a JSON object or array as JSON. `text->>key` gives it as text: a string loses its
//! quotes, and `null` is null. Both give null if there is no such member, or if the whole text is not JSON.

use std::sync::Arc;

use datafusion::arrow::array::{Array, AsArray, StringBuilder};
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use datafusion::sql::sqlparser::ast::BinaryOperator;
use jiter::{Jiter, JiterError, Peek};

#[derive(Debug)]
pub struct Arrows;

impl ExprPlanner for Arrows {
    fn plan_binary_op(&self, expr: RawBinaryExpr, _: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        let as_text = match expr.op {
            BinaryOperator::Arrow => false,
            BinaryOperator::LongArrow => true,
            _ => return Ok(PlannerResult::Original(expr)),
        };
        let member = Member { as_text, signature: Signature::user_defined(Volatility::Immutable) };
        Ok(PlannerResult::Planned(ScalarUDF::from(member).call(vec![expr.left, expr.right])))
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Member {
    as_text: bool,
    signature: Signature,
}

impl ScalarUDFImpl for Member {
    fn name(&self) -> &str {
        if self.as_text { "->>" } else { "->" }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        let is_text = |of: &DataType| of.is_string() || of.is_null();
        match types {
            [text, key] if is_text(text) && is_text(key) => Ok(vec![DataType::Utf8, DataType::Utf8]),
            [text, key] if is_text(text) && key.is_integer() => Ok(vec![DataType::Utf8, DataType::Int64]),
            _ => plan_err!("{} takes text, and a field's name or an array's index", self.name()),
        }
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Utf8)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let (texts, keys) =
            (call.args[0].to_array(call.number_rows)?, call.args[1].to_array(call.number_rows)?);
        let (names, indices) = (keys.as_string_opt::<i32>(), keys.as_primitive_opt::<Int64Type>());
        let mut members = StringBuilder::with_capacity(texts.len(), 0);
        for (row, text) in texts.as_string::<i32>().iter().enumerate() {
            let member = text.filter(|_| keys.is_valid(row)).and_then(|text| match names {
                Some(names) => field(text, names.value(row)).ok()?,
                None => element(text, indices?.value(row)).ok()?,
            });
            match member {
                Some("null") if self.as_text => members.append_null(),
                Some(json) if self.as_text && json.starts_with('"') => {
                    members.append_option(Jiter::new(json.as_bytes()).next_str().ok())
                }
                json => members.append_option(json),
            }
        }
        Ok(ColumnarValue::Array(Arc::new(members.finish())))
    }
}

/// Of two fields with one name, the last counts.
fn field<'a>(text: &'a str, name: &str) -> Result<Option<&'a str>, JiterError> {
    let (mut json, mut found) = (Jiter::new(text.as_bytes()), None);
    if json.peek()? != Peek::Object {
        return Ok(None);
    }
    let mut is_wanted = json.known_object()?.map(|key| key == name);
    while let Some(wanted) = is_wanted {
        let first = json.peek()?;
        let value = skip(text, &mut json, first)?;
        found = if wanted { Some(value) } else { found };
        is_wanted = json.next_key()?.map(|key| key == name);
    }
    json.finish().map(|()| found)
}

/// The first is 0, and the last is -1.
fn element(text: &str, index: i64) -> Result<Option<&str>, JiterError> {
    let (mut json, mut elements) = (Jiter::new(text.as_bytes()), Vec::new());
    if json.peek()? != Peek::Array {
        return Ok(None);
    }
    let mut next = json.known_array()?;
    while let Some(first) = next {
        elements.push(skip(text, &mut json, first)?);
        next = json.array_step()?;
    }
    let index = if index < 0 { index + elements.len() as i64 } else { index };
    json.finish().map(|()| usize::try_from(index).ok().and_then(|index| elements.get(index).copied()))
}

/// Passes the value that begins with `first`, and gives its text.
fn skip<'a>(text: &'a str, json: &mut Jiter, first: Peek) -> Result<&'a str, JiterError> {
    let start = json.current_index();
    json.known_skip(first)?;
    Ok(&text[start..json.current_index()])
}
