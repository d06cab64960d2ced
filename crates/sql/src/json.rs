//! `text->key` gives a member of a JSON object or array as JSON. `text->>key` gives it as text: a string loses its
//! quotes, and `null` is null. Both give null if there is no such member, or if the whole text is not JSON.
//!
//! Other members are passed over without being decoded, so they may be anything that JSON's grammar allows.

use std::borrow::Cow;
use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{Array, AsArray, StringBuilder};
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use datafusion::sql::sqlparser::ast::BinaryOperator;
use serde::de::{Deserializer as _, IgnoredAny, MapAccess, Visitor};
use serde_json::Deserializer;
use serde_json::value::RawValue;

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
                Some(names) => field(text, names.value(row)),
                None => element(text, indices?.value(row)),
            });
            match member {
                Some("null") if self.as_text => members.append_null(),
                Some(json) if self.as_text && json.starts_with('"') => members.append_option(unquoted(json)),
                json => members.append_option(json),
            }
        }
        Ok(ColumnarValue::Array(Arc::new(members.finish())))
    }
}

fn field<'a>(text: &'a str, name: &str) -> Option<&'a str> {
    // An error would cost an allocation for each body that is plain text.
    text.trim_ascii_start().starts_with('{').then_some(())?;
    let mut json = Deserializer::from_str(text);
    json.deserialize_map(FieldNamed(name)).ok()?.filter(|_| json.end().is_ok())
}

/// The first is 0, and the last is -1.
fn element(text: &str, index: i64) -> Option<&str> {
    text.trim_ascii_start().starts_with('[').then_some(())?;
    let elements: Vec<&RawValue> = serde_json::from_str(text).ok()?;
    let index = if index < 0 { index + elements.len() as i64 } else { index };
    Some(elements.get(usize::try_from(index).ok()?)?.get())
}

/// The text of a JSON string. Half of a surrogate pair is no character, and becomes U+FFFD.
fn unquoted(json: &str) -> Option<Cow<'_, str>> {
    if json.bytes().all(|byte| byte != b'\\') {
        return Some(json[1..json.len() - 1].into());
    }
    // As bytes, such a half is 0xED and two more.
    let (bytes, mut text) = (serde_json::from_str::<serde_bytes::ByteBuf>(json).ok()?, String::new());
    for chunk in bytes.utf8_chunks() {
        text.push_str(chunk.valid());
        text.extend(chunk.invalid().starts_with(&[0xED]).then_some(char::REPLACEMENT_CHARACTER));
    }
    Some(text.into())
}

/// Of two fields with one name, the last counts.
struct FieldNamed<'a>(&'a str);

impl<'de> Visitor<'de> for FieldNamed<'_> {
    type Value = Option<&'de str>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<Self::Value, A::Error> {
        let mut found = None;
        while let Some(name) = fields.next_key::<&RawValue>()? {
            if unquoted(name.get()).is_some_and(|name| name == self.0) {
                found = Some(fields.next_value::<&RawValue>()?.get());
            } else {
                fields.next_value::<IgnoredAny>()?;
            }
        }
        Ok(found)
    }
}
